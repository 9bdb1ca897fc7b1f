# `sweep` compared candidates of different files

**Found by.** A model that wrote none of the code, testing training and scoring.

**Symptom.** Labels were corrected during a sweep. It exited 0 and recommended a model of the replaced file, which predicted
half of the clicks.

**Cause.** Only row counts were compared.

**Fix.** After the last candidate, the sweep repeats the first one's request. A retrain's id is a hash of its request and its
data, so another id means that the data has changed, and the sweep fails.

**Tests.** `test_sweep_fails_if_a_file_is_replaced_by_one_with_the_same_row_count` in `tests/cli/test_sweep.py`.

**Cost.** One more submission, which lists the snapshot. It trains only if the data has changed.
