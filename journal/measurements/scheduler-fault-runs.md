# The new scheduler under faults, with real processes

The work queue and backups had passed their simulation, but had seen few real faults. The fault suite and the acceptance check
found no defect in them. Both use new files for every retrain, one model and no window. So a further, temporary driver drew up to
four overlapping faults for each group of retrains: killed and paused workers, relays and leaders; files replaced with the same
size, half written, corrupted or moved away; cancellations and reverts. It used windows, named models, candidates, profile
rounds, a 1 MB memory limit and workers with their own disks, and checked each model's gap, coverage and row count with NumPy.

| Sequence | Result | Cause and remedy |
|---|---|---|
| A backup caches a split; its file is rewritten with the same size; the primary loads the new rows; the primary is paused | Published as converged, with a gap of 7.6e-5 | A split's key had only paths and sizes, and a worker does not repeat a summary that was acknowledged. The key now has the versions |
| A packed split has a corrupt file in the profile round | The retrain failed with an `IndexError` | The progress report applied the old table's assessment to the new table |
| Two workers with their own disks and small files are absent at the start | Delayed for ever after their return, or published without their files | Files with no known holder were packed together, so that no disk had a whole split. Such a split is now unpacked once a worker has a part of it and none has all |
| One disk has a stale copy of the same size; the other holder and the leader are killed | Published as converged, with a gap of 7.3e-6 | Not fixed. The new leader never hears of the other holder, which is the documented limit without a manifest |

The first defect was predicted from the code, but the first two attempts did not reproduce it. They paused the stale holder during
the rewrite, after which it had forgotten which summaries were acknowledged, and sent them again. The stale holder must be healthy.

Two remedies lost. Forgetting only the acknowledged summaries of a changed snapshot would make a stale backup look like two
workers with different rows, which invalidates the file. Forgetting all of that snapshot's keys would read everything again after
one late file. With versions in the key, a worker that preloads a shard reports two keys for each split, because the leader's
table has no versions if it cannot list the files.

For the third defect, planning again whenever a holding has a part of a split was rejected: a disk that is being filled would
restart the optimizer at every listing. Unpacking is monotone, so it ends.

The fault checker had one false alarm. After a partial publication, the leader requests round 1 again to watch for the missing
data, and the checker took that for proof that an earlier leader had committed round 1 too late.

One run missed its 60 s limit for recovery: a restarted replica had copied 2,199 of over 3,500 versions by then, on an overloaded machine.
