# Bugs: consensus and recovery

- [An admission removed an eviction's barrier, and a confirmed version was lost](admission-removes-eviction-barrier.md)
- [Suspected faults of the archive, tried on processes](archive-leads.md)
- [A client was stranded once all its replicas had been replaced](client-never-learns-added-replicas.md)
- [`model prune` and `retrain --cancel` failed on full disks, although the leader accepted them](client-sends-no-write-to-full-disks.md)
- [A concurrent commit aborted `replica apply`](concurrent-commit-aborts-replica-apply.md)
- [Hundreds of simultaneous listings starved the leader](concurrent-listings-starve-the-leader.md)
- [An unconfirmed copy of etcd's database kept an intact cluster unavailable](copied-database-blocks-restart.md)
- [One corrupt etcd database beside an evicted or lagging replica stops all reads (open)](corrupt-database-beside-evicted-replica.md)
- [A database on which etcd hangs kept every replica at 503](corrupt-database-hangs-start-and-blocks-all.md)
- [A corrupt database on a nearly full disk kept every replica at 503](corrupt-database-on-small-disk-blocks-all.md)
- [A corrupt outcome file stayed corrupt if an entry was corrupt too](corrupt-entry-prevents-repair-of-outcome-file.md)
- [A member that applied no entries was never replaced](corrupt-etcd-index-keeps-two-replicas-unready.md)
- [A restarted replica discarded its good disk for a corrupt one](corrupt-etcd-value-spreads-to-restarted-replica.md)
- [One flipped bit made a follower confirm a replaced model](corrupt-leader-record-confirms-stale-read.md)
- [A corrupt blob that nothing needed stayed for over 60 s](corrupt-orphan-outlasts-collection.md)
- [A corrupt outcome file gave 404 for a published retrain](corrupt-outcome-file-answers-404.md)
- [One corrupt `history/state` stopped all replicas](corrupt-state-adopts-uncommitted-root.md)
- [After a corrupt `history/state`, expired records counted as missing](corrupt-state-forgets-expired-records.md)
- [A damaged old version made its intact published revert unreadable](damaged-source-blocks-published-revert.md)
- [A disk that is lost while another replica rejoins stops the cluster](disk-loss-during-rejoin-stops-cluster.md)
- [One flipped bit in etcd's database elected two leaders (partly open)](diverged-etcd-revision-elects-two-leaders.md)
- [A Raft election during a growth stopped the surviving voters](election-during-growth-stops-voters.md)
- [An emptied replica can copy a history that precedes a restore](empty-replica-copies-other-history.md)
- [After two etcd members crashed, a paused replica copied a corrupt database and outvoted the intact one](etcd-crash-lets-paused-replica-outvote.md)
- [A record lost on one disk undid a confirmed write](etcd-record-lost-on-one-disk-undoes-confirmed-write.md)
- [Any failed start of etcd marked a healthy disk as defective](failed-etcd-start-marks-disk-defective.md)
- [A fetch that failed just before the quorum ended disabled reads without a quorum](failed-fetch-ends-reads-without-quorum.md)
- [One flipped bit during a failover elected two leaders](flipped-revision-elects-two-leaders.md)
- [A follower serves a coefficient file for about 0.1 s after its prune](follower-serves-pruned-file.md)
- [A forced recovery cancelled a resubmitted retrain](forced-recovery-cancels-resubmission.md)
- [A forced recovery ended the resubmission of a rejected hour](forced-recovery-ends-resubmission-after-rejection.md)
- [After a forced recovery, a published retrain's first id answers `failed`](forced-recovery-fails-published-alias.md)
- [After a forced recovery, a rejected retrain's first id answered `failed`](forced-recovery-fails-rejected-alias.md)
- [A forced recovery ran a cancelled retrain while a due retrain waited](forced-recovery-ignores-copy-while-schedule-waits.md)
- [A forced recovery discarded the archive's newer sampling rates and verdicts](forced-recovery-ignores-newer-rates.md)
- [A forced recovery published a cancelled retrain](forced-recovery-publishes-cancelled-retrain.md)
- [A single replica with a full disk was ready until a write failed](full-disk-is-ready-until-write-fails.md)
- [One full disk blocked the restart of all replicas](full-disk-of-one-replica-blocks-restart-of-all.md)
- [Disks that coefficient files had filled could not be pruned](full-disks-refuse-prune.md)
- [A leader that was cut off from a site kept its lease if the sites' shards had the same names](handover-ignores-site-with-same-shard-names.md)
- [Two near replicas resigned to each other, and no retrain finished](handover-loop-stops-publication.md)
- [A handover can go to a replica with more workers but fewer rows (open)](handover-prefers-workers-to-rows.md)
- [A lagging replica copied a corrupt database, and the two outvoted the intact one (partly open)](lagging-replica-copies-corrupt-database-and-outvotes.md)
- [A majority that restarts before a dead replica's eviction waits for it (no fix is possible)](majority-waits-for-dead-replica.md)
- [A missing outcome file gave 404 for a published retrain](missing-outcome-file-answers-404.md)
- [One moved replica kept the other two unready](moved-replica-keeps-majority-unready.md)
- [Replicas that move while all are stopped never form a quorum (open)](moved-replicas-never-form-quorum.md)
- [Moved replicas started an empty history](moved-replicas-start-empty-history.md)
- [Nearly full disks failed a retrain of the usual size (partly open)](nearly-full-disks-fail-ordinary-retrain.md)
- [A configuration that named a new replica hid a committed eviction](new-configuration-hides-eviction.md)
- [An old disk filled the intact disks with expired records](old-disk-fills-intact-disks.md)
- [Two old disks formed a quorum after a growth from three replicas to five](old-disks-form-quorum-after-growth.md)
- [An outcome file that a stopped replica lost gave 404 until the scrub](outcome-file-lost-while-stopped-answers-404.md)
- [A replica that had run since before a restore imposed its former set of replicas](outside-replica-imposes-membership.md)
- [A record that fitted on no disk kept every replica unready](oversized-record-keeps-all-replicas-unready.md)
- [A paused evictor's barrier blocked every read](paused-evictor-leaves-barrier.md)
- [A silent replica was never evicted while its member led Raft](paused-raft-leader-is-never-evicted.md)
- [A paused replica copied a corrupt database, and the two outvoted the intact one](paused-replica-copies-corrupt-database-and-outvotes.md)
- [An emptied replica's recovery grew with the history (partly open)](recovery-grows-with-history.md)
- [The refusal of a corrected address advised a command that fails](refused-first-start-advises-init.md)
- [The reader of etcd's log counted a member whose addition etcd rejected](rejected-etcd-member-is-counted.md)
- [A learner that etcd rejected hid a voter from the start rule](rejected-learner-hides-voter.md)
- [`replica apply` left a coefficient file on one replica](removal-leaves-one-coefficient-file.md)
- [Under a short retention, a renewal or a candidate failed with "depends on a blob that no replica has"](renewal-depends-on-expired-blob.md)
- [A damaged entry was repaired from another history](repair-takes-entry-of-other-history.md)
- [Replacing one dead and one healthy replica of five passed through three](replacement-shrinks-five-replicas-to-three.md)
- [Replacing every replica started an empty history](replacing-every-replica-starts-empty-history.md)
- [A replica that awaited its removal could not restart](replica-awaiting-removal-cannot-restart.md)
- [A change of the replicas from before a restore was accepted after it](replica-change-accepted-after-restore.md)
- [`replica replace --address` failed with `tls = false`](replica-replace-forces-https.md)
- [`replica replace --address` keeps `etcd_listen_url`](replica-replace-keeps-etcd-listen-url.md)
- [A replica's stop could wait for a background task indefinitely](replica-stop-waits-for-uncancelled-task.md)
- [Restored replicas adopted the set of one that had kept running](restored-replicas-adopt-former-membership.md)
- [A former machine took its replica's name back](retired-machine-displaces-moved-replica.md)
- [A moved replica's former machine reported in its place](retired-machine-proves-old-disk-current.md)
- [Two disks with room for 1.8 records never saved the round](retried-commit-alternates-between-disks.md)
- [A returning replica filled its disk and never recovered](returning-replica-never-frees-expired-records.md)
- [One replica counted twice in the archive's majority](reused-address-counts-replica-twice.md)
- [Replicas whose first certificate came from a rotation could start an empty history](rotation-issues-certificate-without-predecessors.md)
- [The stored state of a disk from before a restore replaced the current one](schedule-copy-of-other-history-wins.md)
- [A slow peer blocked the download from a fast one](slow-peer-blocks-download.md)
- [On a replica link below 1 MiB/s, an id model's upload ended every term](slow-replica-link-ends-every-term.md)
- [A stale copy of the stored state won a recovery, and `status` advised publishing a bad model](stale-schedule-copy-replaces-newer.md)
- [Reports of starting replicas timed out, and a restart never finished](starting-replica-report-times-out-and-stalls-restart.md)
- [A starting replica reported an outdated log](starting-replica-reports-stale-log-and-loses-version.md)
- [Stopping all replicas during a membership change can need an operator (open)](stop-during-membership-change-needs-operator.md)
- [Two stopped learners let two old disks of five lose a version](stopped-learners-let-two-old-disks-lose-versions.md)
- [A replica whose member could not start prevented every eviction](stopped-member-prevents-eviction.md)
- [Disks that were briefly full counted as corrupt](temporarily-full-disks-are-marked-defective.md)
- [A value that was damaged before its first read was served](unread-damage-is-served.md)
- [A retrain that waits for disk space fills the disk that has room (partly open)](waiting-retrain-fills-healthy-disk.md)
- [An emptied replica with the target's configuration blocked `replica apply`](emptied-replica-blocks-replica-apply.md)
- [New replicas that had copied the archive started a second etcd cluster](copied-archive-starts-second-etcd-cluster.md)
