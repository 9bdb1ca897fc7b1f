# A leader with a stale mount never handed over

**Found by** a model that wrote none of the code, reproducing a known issue. The leader's mount kept showing only `hour-1`. The retrain of `hour-2`
waited for its marker for good, although both followers saw it.

**Cause.** The replicas compared only whether they could list each root.

**Fix.** While a retrain waits for its snapshot, or a due time for the next of its series, each replica reports the modification time of those files on
a mounted root: the marker's, the newest file's, or that of a table's log. The leader hands over if a peer's stays later for 18 probes while its own does
not change. Times are compared, and not names, so that a peer which still shows a deleted high name is not preferred for good.

**Limits.** Before a schedule without a pattern has a series, nothing is compared. A peer of release 0.5.0 reports nothing.

**Test.** `tests/nodes/coordinator/test_stale_mount.py`. On three replicas, the snapshot was published 19 s after its request.

**Cost.** During such a wait, each replica checks the marker every 4 s, and lists the snapshot while that is absent (not measured).
