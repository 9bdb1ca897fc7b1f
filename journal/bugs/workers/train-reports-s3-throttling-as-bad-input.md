# `train` reported S3 throttling as bad input

Found by a model that wrote none of the code, testing the readers. About 4 s of `503 SlowDown` for one file made it exit
with status 2.

**Cause.** `train` raised an input error for the first error of any shard, although the retrain was about to retry it.

**Fix.** It leaves invalid content to the retrain, and waits [up to 30 s](train-waits-forever-after-compaction.md) for
other errors to pass. A local file that cannot be opened is still bad input at once.

**Test.** `tests/cluster/test_stalls.py`.

**Cost.** With 14 s of throttling, `train` now returns a model. A lasting read error takes 30 s to be reported, with
status 1.
