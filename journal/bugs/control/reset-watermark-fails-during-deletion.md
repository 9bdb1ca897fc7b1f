# `reset-watermark` answered 500 during a deletion

**Found by** a model that wrote none of the code, reading it. A deletion directly after the reset made the handler's assertion fail. It was reproduced in one process, by delaying the handler's read.

**Cause.** The handler read the published model after it had released the write lock.

**Fix.** It holds the lock for the write and the read.

**Test.** `test_deletion_directly_after_a_watermark_reset_does_not_fail_the_reset` in `tests/nodes/coordinator/test_deletion_races.py`.

**Cost.** The lock is held for one more read of the head. Not measured.
