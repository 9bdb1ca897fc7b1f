# Tests that changed with the fixes

A model that wrote none of the changes read those to tests, harnesses and acceptance rules of 0.3.0
(`git diff --diff-filter=MD 3a04804 5766c5a -- tests acceptance`). "Removed behaviour" means that the old test asserted what a fix removed.

| Change | Verdict | Repair |
|---|---|---|
| The fault checker's split key | Stricter: it also compares the change time and the fingerprint | |
| Acceptance, `gate` | Removed behaviour: an override replaced a newer hour's model | It also checks that the refused override leaves the model in service |
| Acceptance, `schedule_fires_once` | Weaker: any retrain whose reason named a pause passed, however long after its window | A client's pause must lie between that window and the next, and precede the retrain's end |
| `test_copy_check.py` | Rewritten for the removed rule that equal copies verify each other. It lost cases that still apply | Back: a sole copy, a frozen second holder, a rejection in the next retrain, and an absent or unreadable fingerprint. A copy that changes after its fingerprint is in `tests/nodes/worker/test_verification.py` |
| `test_train.py`, invalid manifest | Removed behaviour, with no replacement | `train` must exit 2, name the manifest and write no model |
| `test_repair.py`, catch-up | Removed behaviour: every blob was copied before the start. It now checks which are deferred, and that all arrive | |
| `test_replication.py`, retried recovery | Weaker: nothing committed while a replica recovered onto a full disk | That case is back |
| `test_cell_meaning.py`, `test_agreement.py` | Removed behaviour: `07` and `7` in two text files merged. Scored files still take every format | |
| `test_evaluate.py` | Removed behaviour: 0 and -1 labels in one directory. Each coding and the refusal are tested | |
| `test_names.py` | It checks the events' order now, but allowed any number of reconnections | At most one for each link. Of 60 runs, 59 had none and one had one |
| `test_split_rows.py` | Removed behaviour: every third row. But the product's sampler became its own oracle, and the count became "below 100,000" | The rows and multiplicities of each class are derived from the labels, and the loss is compared with that of all rows |
| `test_copies.py`, `test_windows.py`, `test_snapshots.py`, `test_predictions.py`, `test_fingerprint.py`, `test_service.py`, `test_pipeline.py`, `test_cache.py` | Removed behaviour or a removed function, with a replacement as strict | |
| `test_differential.py`, `test_logs.py`, `test_delayed_writes.py`, `test_releases.py` | Stricter | |
| `test_site_attribution.py`, `{"north": 50}` (7f54346, read later by another such model) | Removed behaviour: an unread 0.4% of the rows excused a site that had 14%. As strict: the input and the exact assertion are unchanged, and `{"north": 700}` is still excused. The 50 rows are the site's own, so the case now shows [the fix's cost](../validation/small-unread-file-excuses-lost-site.md) | |
| The rest | New cases, or new signatures, format numbers and `revision` parameters | |

## After 5766c5a

Another model that wrote none of the changes read each commit's changes to existing tests from 5766c5a to fd3a80b, including those to tests
that were added in between.

| Change | Verdict | Repair |
|---|---|---|
| Differential tests, `unscorable_optimum` | Weaker since before 0.3.0: all 50 seeds could end unconverged for that cause. The problems are those of bd2dd1e | Only seed 39 may, as a strict expected failure. Refusing it is right: bd2dd1e reported `converged`, but its models score 1.4e-7 and 4.4e-7 off in float64 |
| `comparison.py`, its own check of large integers | As strict as before, but it judged each shard, so it could skip a problem that the product now accepts | It judges all rows, as the leader does |
| `test_export_spellings.py` | Weaker: it accepts NaN for nearly every spelling, and replaced an expected failure that still fails. The manual permits NaN for unlisted spellings only | That expected failure is back. The manual's listed spellings must be scored. One is not: skops gives NaN for `Decimal("0.1")` if the column also has text categories, a new expected failure |
| The same, 50 long categories | Weaker: 600 short ones replaced them | The long ones are back |
| `test_csv.py`, 12 cases that now expect a refusal | Removed behaviour: pandas and Spark write these bytes for different cells. The error names a remedy, but no option settles it. No case was left with escapes both inside and outside quotes | `test_csv_escapes.py` has all 12, with one more cell that rules out Spark |
| `test_standby_verification.py` | Weaker: the primary's listing took 30 s, where it had hung throughout 100 s | That case is back. After `straggler_timeout_seconds` the primary counts as down, which is an expected failure |
| `test_bad_files.py`, files that hang midway | The new fault is more realistic, and the assertion stricter. But the files changed from Parquet to Arrow, and the fix omits Parquet | CSV passes too. Parquet is an expected failure. Its reservation is real for profiles and large pages, and otherwise only the test's |
| `test_long_texts_stay_within_the_memory_limit` | Weaker: it was deleted with its mark, and no new test measured the peak | It is back |
| `test_sparse_columns.py`, `test_provisional_units.py` | Weaker: each lost a workload when it gained another | Those are back |
| `test_restore_continuity.py` | It compares a window now, but no longer compared the model's snapshot | It compares both |
| `test_shard_whose_files_are_all_replaced_is_planned_again` | Removed behaviour, with no replacement: a deletion after an addition was missing data. The manual says that the new listing applies | It asserts that |
| `test_files_deleted_during_a_retrain_stay_in_its_table`, and the file that a complete listing lacks | Removed behaviour: a standby supplied a file whose rows may have moved. The file still counts as missing, and the old assertion remains for exact sizes | |
| The 409s in `test_repeated_requests.py` and `test_changed_inputs.py` | Removed behaviour, with an upgrade step. As strict: they match the earlier id, the lost snapshot and the option, and the reverted model must still be in service | |
| `test_repeated_submission_changes_nothing` | Removed behaviour: a request with the current `revision` now counts as a change. Copies must still write nothing, and otherwise only `confirmation_revision` may differ in the record | |
| `test_identifier_columns.py`, the refusal of recurring ids (since removed) | The assertion is unchanged, and became a strict expected failure when its fix was [undone](../readers/long-tail-category-is-refused.md) | |
| Restores in `test_backup_sources.py` | Stricter: a skipped number names no model, one more version's records are retained, and restores of damaged and intact copies must start together | |
| `test_database_transfer.py`, a disk that ends before the copy | Removed behaviour, [with a sound argument](../consensus/copied-database-blocks-restart.md) if the copy's index is that of its arrival. The start rule reads the copy's latest snapshot instead, which advances after 5,000 more entries. The test overrides that index. Not reproduced on real members | |
| `test_sampling_rates.py`, a deleted case | Removed behaviour: a gap in another model's rates now skips a snapshot, which is the safe side | |
| `test_predictions.py`, empty rows at the end | Removed behaviour, with a replacement as strict | |
| `test_listing.py`, integer ranges | A removed function. `test_partitioning.py` tests the leader's check | |
| `test_half_written_first_snapshot_is_incomplete`, the cut CSV part | Each expected failure keeps the input that still fails. The fixed inputs are in `test_listing_completeness.py` and `test_hadoop_checksums.py` | |
| `test_incomparable_entry_of_format_version_3_refuses_a_request_unless_its_name_is_reused` | Weaker: after a revert, a silent acceptance passed too. The case without a revert became an expected failure | The refusal is required again |
| `test_schedule_progress.py`, renamed snapshots | Its fix was undone. The original input is a strict expected failure again | |
| `test_full_disks.py`, `test_own_rates_outrank_those_of_another_model` | Removed behaviour, with a replacement as strict: the commit is delayed and later succeeds, and another model's stated rate skips a snapshot | |
| `test_retries_of_the_scoring_round_are_limited` | Weaker: a mock replaced its workload, of which one case now takes 6 scoring rounds against the limit of 5 | The workload is back beside it, with that case as an expected failure |
| The other expected failures that were removed | Each passes with the same kind of input and an assertion as strict | |
| The rest | The repairs of the first table, new cases, or new signatures | |

## After 7c1563f

A third such model read `git diff --diff-filter=MD 7c1563f 85a44dc -- tests`, and ran the former tests of offsets and pages on the new source.

| Change | Verdict | Repair |
|---|---|---|
| `test_offsets.py`, `start_trainer` | Weaker: it publishes two models instead of one. After one, all 14 wrong offsets were rejected, and now none is. That is [a fix's cost](../validation/gate-skips-offset-check-in-second-hour.md), but its reason does not cover a first window of three hours that agree | The 14 cases are expected failures in `test_first_offset_levels.py` |
| The same, a wrong offset after an upgrade | Weaker: the last hour had the first one's shift, and now has the opposite one | Both former cases are expected failures in that file |
| The same, drift and constant offsets | As strict: without the added hour, the check would not run | |
| The same, a shifted first hour | Stricter: its expected failure passes | |
| Page sizes in `test_long_texts.py` and `test_memory_estimation.py` | Removed behaviour: the manual admits pages of that size now. But nothing showed that they fit | `test_admitted_pages.py` measures Arrow's peak for the former sizes |
| The fault harness's upgrade path | A repair: with the former protocol version, it recognized no worker's connection | |
| `test_shard_listing.py`, `test_cache.py` and the rest | The same assertions or stricter ones, and new cases | |

It also ran the tests of consensus, of the scheduler's copies and readers, and of the worker's inventory that were added after 1497da8. Each ran
on the source before its fix, or with one rule removed. All failed that way, with these exceptions.

| Test | Finding | Repair |
|---|---|---|
| `test_cluster_restarts_with_one_replica_behind_the_log`, moved disks | It passes without `restore_link`, because the start rule then accepts the copies | `test_moved_disk_keeps_its_own_database` |
| `test_running_member_does_not_confirm_the_unverified_database_that_it_receives` | Both cases fail on 1497da8, but only one without the store's check after each request, by racing the supervisor's probe | `test_store_confirms_no_request_while_its_database_is_a_copy` |
| `test_copy_waits_for_its_paused_witness_while_the_third_replica_is_dead` | It failed in resuming a process, before its last assertion | It asserts that the copy's member still runs |
| The tests of mixed memory limits in `tests/training/test_bad_files.py` | They pass without the wait for a late inventory | `test_file_above_one_memory_limit_waits_for_a_worker_whose_limit_is_unknown` |
| `test_shard_that_loses_all_files_is_not_read_from_a_copy`, moved files | This case passes without its fix. The other one fails | None yet |
| `test_continuous_member_behind_the_snapshot_does_not_resume_to_confirm_a_database`, no continuous majority | This case is of an earlier fix | None needed |

## After 85a44dc

A fourth such model read `git diff --diff-filter=MD 85a44dc 3f0e0b0 -- tests acceptance`, and ran most former tests whose input had changed on the new source.

| Change | Verdict | Repair |
|---|---|---|
| `test_standby_with_only_the_marker_does_not_contradict_the_primary` | Weaker: its primary now has the shard's name, and the former input fails. That is [a fix's cost](../copies/emptied-shard-counts-rows-twice.md), which the README lacked | The former input is an expected failure, and a known issue |
| `tests/nodes/worker/test_bad_files.py`, files that hang midway | Weaker: a hang at 10% replaced one at the last byte | Both positions run, and pass |
| `test_the_scoring_round_samples_the_rows` | Weaker: it no longer counted the new sample for the shifts, with which 22,652 rows exceed its limit of 18,000. The limit still fits the sample that it was set for | The new sample has its own limit |
| Acceptance, `commands` | Removed behaviour: 0 and -1 labels in one snapshot, whose refusal it now checks. But no CSV file had -1/+1 labels any more | One has them again |
| `test_long_window_rates.py` | 5 hours and a shortened record replace 112 hours. Sound: the former test bypasses the code that has the fix, and the 112 hours passed once on real processes, in 32 s | |
| `test_identifier_columns.py`, a deleted expected failure | Sound: it required a refusal that [also refuses healthy columns](../readers/long-tail-category-is-refused.md). `test_matrix_memory.py` has the open part | |
| `test_repeated_requests.py`, windows with a gap | Removed behaviour, as strict: each former input must get the 409, and be queued with `--allow-older`. See the last section | |
| `test_schedules.py`, a published due time | Removed behaviour: [it fired again](../backups/restore-changes-revert-and-due-time.md) | |
| `test_cancelled_alias_does_not_fire_again_beside_a_queued_retrain`, and the rare categories of `test_substitute.py` | Their former set-ups build by hand the state that the fixes now supply. The queue or a real cluster builds it now, and the assertions are as strict | |
| `test_long_texts_stay_within_the_memory_limit` | It was in two files. The one in `test_long_texts.py` remains, with the same limits | |
| Padded spellings in the exports | Stricter: a score equal to `Model`'s replaces NaN | |
| The other expected failures that were removed, and the rest | The same inputs and assertions or stricter ones, new cases, or new signatures | |

It reproduced each known issue that had no test, and added an expected failure: a float32 category in CSV files, a lost retrain that `--allow-older`
replaced, a backfill beside a copied series, a remote numeric page, a file that hangs after its probe, an offset that the features explain, and a
large footer. Under a limit of 50 MB, one reader peaked at 296, 548 and 903 MB with 100,000, 300,000 and 600,000 column chunks (one run each), so
the README's former figure of 100,000 was too low.

## After 582851d

A further such model read `git diff --diff-filter=MD 582851d 59220c0 -- tests acceptance`, and ran the former inputs that it restored.

| Change | Verdict | Repair |
|---|---|---|
| `test_memory_estimation.py`, remote batches and pages | Weaker: measuring all of them [was undone](../readers/unmeasured-batches-exceed-memory-limit.md). Most remote cases became expected failures, but two were dropped | Both are expected failures |
| The same, 1,000 small remote batches | Weaker: it was deleted, and its successor allows 60 requests instead of 20, and compares no reservation | It is back. Its request limit holds. The reservation is an expected failure for a small file, and for a compressed stream |
| `test_substitute.py`, a corrupt Hessian | Weaker: its last request no longer omitted a worthless column, which is now rejected. That is [a fix's cost](../validation/gate-publishes-exclusion-after-lost-hessian.md), which the README lacked | The former input is an expected failure, and a known issue |
| `test_batches_must_fit_beside_the_matrices` | Removed behaviour: the upper estimate of the matrices refused batches that fit. But the check of the reservation went too | That check is back |
| `test_wrapping_names.py` and `test_repeated_due_times.py`: a lag of 25 hours, a listed future hour, and a request for a later hour. `test_large_integers.py`: scalar decimals | Weaker, for a sound reason: their fixes caused worse bugs, and were undone. The inputs remain as strict expected failures, and are known issues | |
| `test_corrupt_buffer_length_names_the_file` | Removed behaviour: [the temporary error made `train` wait](../readers/corrupt-arrow-buffer-length-hangs-train.md). A new test keeps that error for a small allocation | |
| The rest | New cases, new signatures, or a simulated worker that answers the new request for a listing | |

In `test_file_ownership.py` and `test_absent_column.py`, one passing case each became an expected failure when its fix was undone. A further such model found both changes sound.

## After 5eeca01

A further such model read `git diff 5eeca01 7f243d2 -- tests testing`, and ran the former input that it restored.

| Change | Verdict | Repair |
|---|---|---|
| `test_private_disk_cycles.py` | Weaker: both rewrites were dated before the request, and now follow it. The new cases are needed, and check the delay and the repeated request too. But the former expected failure still fails: the next period's files count as a correction if they arrive after the request with earlier modification times | Both former cases are back, that one as an expected failure |
| `test_declared_times.py`, files that the leader cannot list | As strict: the mock now sets `is_unidentified`, as the real listing of such shards does. `test_private_disk_history.py` repeats a constant name on real processes | |
| `test_long_windows.py`, a correction in the last round | Stricter: both former inputs pass. A second correction of an older hour is a new expected failure | |
| `tests/control/test_known_issues.py`, two removed expected failures | Stricter: `test_sampling_rates.py` has both inputs. The backtest must be refused, where the earlier rate passed too | |
| `test_hadoop_checksums.py`, one lookup for each denied directory | Removed behaviour: it required the bug. Its successor has denied lookups in an object store, which must neither fail nor renew the credentials | |
| `test_offsets_of_both_signs_converge` | Stricter: the same problem, and a comparison with the optimum. The independent solver starts at the product's point, but the objective is convex and it keeps its own stopping rule | |
| The expected failures of widened decimals, a denied lookup, an unsampled column and quoted times | Stricter: each passes with the same kind of input. The decimal may no longer be refused | |
| `count_id_sums_twice` in the fault harness | As strict: it passes keyword arguments on, and the checker still reports the defect | |
| The rest | New cases, shared set-ups, or constants that moved to another module | |

It also read the new tests for causes of intermittent failure. None of these had failed in a run.

| Test | Cause | Repair |
|---|---|---|
| `test_compaction_keeps_the_write_time_of_rows`, and the older `test_future_row_completes_no_hour_when_its_time_has_come` | If an hour begins between choosing the keys and writing the files, the row is no longer misdated. Both fail with the previous hour's keys | The write time is derived from the key, and both pass with those keys |
| `test_leader_publishes_private_copies_only_once_a_majority_of_the_replicas_has_the_marker` | Inferred: a peer that answers after 1 s abstains, and a lease of 1.5 s lets a replica without the marker lead | The votes have the timeouts of the file's other tests, and the lease is 30 s |
| `test_private_disk_history.py` | Inferred: a waiting retrain could list the files that were in the root while their manifest was built. Whether the files were a replay depended on the time of day | The manifest is built outside the root, and the hours are one day older |
| `test_repeated_write_leaves_the_space_that_a_commit_needs` | Inferred: a periodic repair could read the real free space, and write after the fault was removed | The test waits for that repair |

## A checker of client histories, after a deleted model's versions left the list

The same model judged an adapted copy of an outside checker. The original requires every version to be in its model's list. The
[manual](../../../docs/models.md) and the changelog state that a deleted model's versions are no longer listed, so that rule is outdated.

The copy reads those versions from the replicas' disks, requires a later deletion for each, and also compares every replica's entries. It was weaker in one rule:
it did not know their origin, and so did not check that a promotion keeps the label. The reviewer derived the origin from the entries, and added the rule that no
version is listed after its model's deletion. These runs at 7f243d2 have both, 90 s of load and an `audit` of every disk.

| Replicas | Seed | Exchanges | Versions | Faults | Deletions | Violations |
|---|---|---|---|---|---|---|
| 3 | 83003 | 7,338 | 204 | 21 | 1 | 0 |
| 5 | 83005 | 6,794 | 159 | 24 | 2 | 0 |

Earlier runs had read a coefficient file from a follower just after its prune, which the manual allows for 0.1 s. That did not recur: the first read got a 404,
from the leader in one run and from a follower in the other. So its duration is still not measured.

## Two outside scripts

The second model also judged two scripts that were written against 0.3.0.

| Report | Verdict | Evidence |
|---|---|---|
| A checker of client histories: a revert to a renewal is no copy of its source | The checker is too narrow. It requires `source_version` to be the requested number, which neither manual promises. The value did [change](../validation/revert-to-renewal-keeps-overridden-baseline.md) from 0.3.0 | In all three reported reverts of one record, the new model equals the requested one in every key but `version` |
| The same: a model of hours 16, 15 and 13 is 1.3e-3 from its optimum | The checker is wrong: it takes the ages from the indices. The manual of 0.3.0 says "every 6 snapshots of age", and today's adds "skipped ones included" | With the ages 0, 1 and 3, the checker's own solver gives the reported loss, 0.379736533463, to 5e-14. The settings were found among the checker's 32 combinations |
| A script that pauses a starting replica: its revert without `revision` gets a 409 | The script's set-up is outdated. The manual of 0.3.0 gave a 409 to any write that could be a delayed copy, and the changelog has the upgrade step for a first revert | With only `revision` added, it passes with and without the pause, and still shows the lost version on 0.3.0 |

## A request after the removal of a bad hour

The fourth model judged [an independent review's script](../control/request-ignored-after-bad-hour-is-removed.md) that reverts to hour 2, deletes hour 3, and expects
a request for hour 4 to be published. It gets a 409, so the script exits 1.

**The refusal is right, and the script's expectation is outdated.** [The argument](../validation/retention-lets-repetition-undo-revert.md) holds. Retention that keeps the
newest hour and the window of the model in service leaves the same files. `revision` does not separate the cases, because the client reads the current
one for each call, also for a pipeline's repetition. One of the two cases must therefore be wrong, and only publishing undoes a confirmed revert.

The bug that the script found is fixed: the request is no longer answered with the reverted retrain. With only `--allow-older` added, it exits 0,
and the new window has hours 4, 2, 1 and 0. The manual and the changelog's upgrade steps state the rule.
