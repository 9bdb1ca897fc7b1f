# `train` never ended after its files were compacted

Found by a model that wrote none of the code, testing the readers. Four files were replaced with one while they loaded,
and `train` waited for the others.

**Cause.** A retrain with fewer files than at its submission waits for an operator, because a rewrite may be in
progress. `train` has no operator, and had no timeout.

**Fix.** `cluster/stalls.py` ends `train` with status 1 and the cause once listings or reads have failed for 30 s
without progress. Restarting on the remaining files was rejected: `train` needs no marker, so it could take half of a
rewrite for the whole.

**Test.** `tests/cluster/test_stalls.py`.

**Cost.** After a compaction, the user runs `train` again.
