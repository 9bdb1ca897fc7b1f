# A retrain that started again after a failover lacked the published Hessian

**Found by** a model that wrote none of the code, testing [the gate beside an absent column](gate-publishes-bad-hour-beside-absent-column.md). The coordinator restarted
after round 1, and a file's change time changed meanwhile. The healthy hour was rejected, because it "cannot be compared".

**Cause.** A resumed retrain received only the Hessian of its own last round. When it discarded that round, the published checkpoint could not be loaded.

**Fix.** It receives both.

**Test.** `tests/training/test_resumption.py`.

**Cost.** None measured. The version log had already read that blob.
