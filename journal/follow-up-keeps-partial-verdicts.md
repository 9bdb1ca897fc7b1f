# An automatic follow-up kept the verdicts of the partial retrain

**Found by** a model that wrote none of the code, testing windows.

**Symptom.** A missing worker held all clicks of `hour-0`, so the window of `hour-1` skipped that snapshot. After the worker had returned, the follow-up
had a coverage of 100%, but still skipped `hour-0`.

**Cause.** The follow-up copied the partial retrain's input, including the verdicts that hold only for one submission because rows were missing.

**Fix.** The follow-up starts without them. Stored verdicts on complete snapshots still apply. That alone ended two chains of follow-ups too early, so:

- A follow-up that skips the snapshot again returns to its first id, and its second id becomes an alias of that. The search for the request's time took the alias
  for the only predecessor, and found no request. It now visits all predecessors.
- After a follow-up that regained the snapshot and failed for less coverage, the probe had the shorter window, and was refused. It now keeps only the verdicts on
  snapshots that the failed follow-up has skipped too.

On three replicas, with an older snapshot that stayed unfit or damaged, each of two returning workers started exactly one follow-up. None started in the 20 s after each,
after a failover, or for a repeated request.

**Tests.** In `tests/coordinator/test_follow_up.py`: `test_follow_up_includes_an_older_snapshot_whose_clicks_were_missing`,
`test_each_return_starts_one_follow_up_that_skips_an_unusable_snapshot_again` and `test_follow_up_that_regains_a_snapshot_and_loses_coverage_is_repeated`.

**Cost.** Each follow-up reads and judges such a snapshot again, and restarts once if it is still unusable; the time was not measured. The coverage of the longer window
is compared with that of the shorter one. So while a second worker is missing, a follow-up can fail for less coverage although the shorter window would have gained some
(97.04% against 97.09% in service, where the shorter one has 98.1%).
It is repeated when that worker returns before the deadline.
