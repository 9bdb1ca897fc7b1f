# Bugs: backups, restores and the audit

- [The audit counted a lost vector as expired](audit-counts-lost-vector-as-expired.md)
- [The audit rejected lasso records of release 0.2.0](audit-rejects-lasso-of-previous-release.md)
- [The audit reported a violation of P2 on a replica whose disk had just been replaced](audit-reports-loss-on-replaced-disk.md)
- [The audit ignored the index of republished versions](audit-skips-republication-index.md)
- [A backup took the disk of an abandoned restore by release 0.5.0 as current (partly open)](backup-accepts-disk-of-abandoned-restore.md)
- [After a crash, a backup of every disk omitted a confirmed revert](backup-after-crash-omits-confirmed-revert.md)
- [The backup after an upgrade lacked the last rejection](backup-after-upgrade-lacks-rejection.md)
- [A backup inside the state directory hid the replicas](backup-copies-earlier-backup.md)
- [`backup` counted directories instead of replicas](backup-counts-directories.md)
- [A backup that overlapped an expiry could not be restored](backup-during-expiry-cannot-be-restored.md)
- [A backup held a finished due time without its publication](backup-has-firing-without-its-publication.md)
- [A backup ignored the second copy of a single replica's control state](backup-ignores-spare-control-state.md)
- [A backup of candidates refused the minimum version](backup-of-candidates-refuses-minimum-version.md)
- [A backup of a stopped or cut-off replica succeeded without the newer versions](backup-of-stale-replica-succeeds.md)
- [A backup without records passed, and disabled the gate](backup-omits-records-and-disables-gate.md)
- [A backup takes the last failure from a stopped replica](backup-prefers-stopped-replica.md)
- [A backup that waited for a commit dropped the versions behind a damaged entry](backup-reloads-truncated-state.md)
- [A backup without the list of replicas gave no notice](backup-without-replica-list-skips-staleness-check.md)
- [One corrupt document stopped a single replica (partly open)](corrupt-document-stops-single-replica.md)
- [One corrupt record blocked the rebuild of every model](corrupt-record-blocks-rebuild.md)
- [A running replica never repaired its `state` file](corrupt-state-is-never-repaired.md)
- [One damaged entry on the last disk blocked the rebuild of every model](damaged-entry-blocks-rebuild.md)
- [The first write after a restore could get a 409](first-write-after-restore-is-refused.md)
- [The former disks of moved replicas made a stale backup look current](former-disks-of-moved-replicas-prove-a-backup.md)
- [One corrupt blob disabled the release gate](gate-passes-after-unreadable-checkpoint.md)
- [The history grew with the square of the number of models](history-grows-with-square-of-model-count.md)
- [After an interrupted restore, a single replica started an empty history](interrupted-restore-starts-empty-history.md)
- [A restore published a deleted model whose deletion entry was damaged](lost-deletion-entry-publishes-deleted-model.md)
- [A restore served `latest` of a deleted model that had no publication](lost-deletion-entry-restores-unpublished-model.md)
- [After a lost entry, a restore published a pruned model](lost-entry-publishes-pruned-model.md)
- [The manual's estimate of `--minimum-version` reused a version number](minimum-version-estimate-omits-deletions.md)
- [An override is refused after a restore, or once its record has expired](rebuilt-record-refuses-override.md)
- [After a restore, a revert was ignored and a published due time fired again](restore-changes-revert-and-due-time.md)
- [After a restore, hour-23 replaces the newer hour-00](restore-forgets-name-cycle.md)
- [A restore forgot stated sampling rates, and a window then mixed rates](restore-forgets-sampling-rate.md)
- [A restore into one running replica stopped the others](restore-into-running-deployment.md)
- [After a restore, another model's label became a feature](restore-makes-label-a-feature.md)
- [`restore --skip-damaged` on only one replica gave it another history](restore-of-one-damaged-copy-diverges.md)
- [After a restore, the schedule published an hour whose retrain had been cancelled](restore-repeats-cancelled-scheduled-retrain.md)
- [After a restore, a repeated request runs its published follow-up again](restore-repeats-published-follow-up.md)
- [A restore resets the age limit of a paused schedule](restore-resets-age-limit-of-pause.md)
- [A restore resumed a paused schedule](restore-resumes-paused-schedule.md)
- [A restore resumed a schedule that release 0.1.0 had paused](restore-resumes-schedule-paused-by-0-1.md)
- [After a restore, a lost version's number named another model](restore-serves-other-model-under-lost-version.md)
- [`restore` ignored `--minimum-version` if the backup had no version](restore-without-versions-ignores-minimum-version.md)
- [A restored model counted as a revert](restored-model-counts-as-revert.md)
- [A restored override was shown as a revert](restored-override-is-shown-as-revert.md)
- [A restored replica briefly answered the configured schedule instead of the pause](restored-replica-answers-configured-schedule.md)
- [A preempted retrain ended every leader's term](resumed-retrain-depends-on-expired-blob.md)
- [After a restore, a revert deleted a stated sampling rate](revert-after-restore-forgets-sampling-rate.md)
- [`backup --skip-damaged` of several disks copied an abandoned history](salvage-takes-other-history.md)
- [A second restore lowered the published version](second-restore-lowers-published-version.md)
- [A second restore served another model under a version that readers had](second-restore-reuses-published-version.md)
- [An emptied replica copied the disk of an abandoned restore](second-restore-shares-cluster-id.md)
- [After a restore with `--skip-damaged`, every later backup and audit failed](skipped-checkpoint-fails-every-later-backup.md)
- [One start after an upgrade let `backup` skip its check of crashed disks](start-marks-unrecovered-disk-as-current.md)
- [One start of a damaged replica hid every version after a corrupt entry](start-truncates-salvageable-history.md)
- [Steps replayed only with the leader's BLAS](wide-lasso-step-fails-replay.md)
- [One wrong clock deleted the recent records on all replicas](wrong-clock-expires-records-on-all-replicas.md)
