# A request during a rewrite was lost, and long cycles of names had no time

**Symptom.** A pipeline deleted the snapshot of a running retrain, repeated the request, and then wrote the corrected files.
The deleted files were published, and the corrected ones were never trained.

**Fix.** A request for a running retrain revokes the confirmation of its files, through `LeaderTerm.requested_ids`.

**Test.** `tests/nodes/coordinator/test_snapshot_rewrites.py` deletes the snapshot between two rounds, once its files are confirmed,
so it depends on no timing. Without the fix, the model has the deleted 3,000 rows instead of the corrected 2,500.

**Recurring names.** `tests/control/test_last_occurrence.py` showed that `find_last_occurrence` searched too few periods: with 1,440,
`Thu-12-00` had no time on a Saturday, nor had `31-23` after 60 days. It now searches 10,080. A name with minutes whose last
occurrence is over a week ago still gets no time, and needs `--logical-time`.
