# The audit reported a violation of P2 on a replica whose disk had just been replaced

**Found by** a model that wrote none of the code, auditing that ready replica. Both peers had the coefficient file, which the next maintenance pass fetched.

**Cause.** Following the majority's expiry made a new replica complete up to that version, although coefficient files outlive their records.

**Fix.** `IndexState.deferred_version` records that, until the repair has tried to fetch every file. Meanwhile the audit lists the replica as lagging.
After that attempt, a missing file is a violation again.

**Test.** `tests/cluster/test_replaced_disk_audit.py`.

**Cost.** An optional field in `history/state`, which release 0.5.0 ignores.
