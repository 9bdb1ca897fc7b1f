# After a table's compaction, a sweep with an overlapping grid always failed

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Each repetition exited 1 with "the data has changed: repeat the sweep".

**Cause.** A compaction is no correction, so the earlier candidates answered their repetitions. It changes the held-out rows, so the new candidates had others.

**Fix.** A candidate with held-out rows answers a repetition only at the same version of the table.

**Test.** `test_sweep_after_a_compaction_trains_its_earlier_candidates_again` in `tests/cli/test_sweep.py`.

**Cost.** Such a candidate is trained again after any commit to the table.
