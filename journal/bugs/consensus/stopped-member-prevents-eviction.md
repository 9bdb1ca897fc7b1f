# A replica whose member could not start prevented every eviction

A model that wrote none of the code found it, restarting one of five replicas on a full disk and killing another. The dead one was not evicted, and a third restart stopped all reads.

**Cause.** An eviction needed every answering replica to report the silence. A replica that cannot start polls nobody, so it reported none.

**Fix.** Only replicas with a running member are asked. That also covers an occupied port and a disk from before a restore.

**Test.** `test_replica_whose_member_cannot_start_does_not_prevent_an_eviction` in `tests/storage/consensus/test_eviction.py`.

**Cost.** A replica that only a stopped one reaches is now evicted.
