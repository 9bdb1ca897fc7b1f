# A retrain published rows that had been replaced on a worker's disk

Found by an earlier review, and reproduced on real processes by a model that wrote none of the code.

**Symptom.** A file was replaced after round 1, and the retrain ended within the 5 s between two listings. It published the earlier rows.

**Cause.** Only the root's files were checked before an outcome.

**Fix.** A round with an outcome waits until the designated workers of its included files have listed again. If a file has changed or gone,
the round is discarded. A worker that does not answer within `minor_timeout_seconds` counts as down.

**Tests.** `test_correction_at_the_close_of_any_round_is_published` in `tests/training/test_shard_disks.py`.

**Cost.** One round trip and one listing for each outcome, or the timeout if a designated worker hangs; not measured. Retrains with a root
or hashes are not affected.
