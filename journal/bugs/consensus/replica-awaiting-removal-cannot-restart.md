# A replica that awaited its removal could not restart

**Found by** a model that wrote none of the code, changing replicas 0, 1, 2 to 0, 3, 4, 5, 6, and restarting all before `replica apply`. Replicas 1 and 2 exited with "no coordinator is named", and no read succeeded.

**Cause.** A [growth](old-disks-form-quorum-after-growth.md) demanded the new configuration on every machine, and a coordinator cannot start with one that omits it.

**Fix.** The leader makes all replacements at three replicas, and grows the set last. Only the remaining replicas then need the new configuration, and the manual says that the others keep theirs.
The original reproduction copies the new configuration to the replicas to be removed, which still cannot start with it. A copy that follows the manual passes, and also completes `replica apply`.

**Rejected, on paper.** Exempting those replicas without changing the order: two of them would belong to a set of five with old configurations, which is the original loss.

**Test.** `grow_and_replace_replica` in `tests/faults/test_membership.py`.

**Cost.** The same number of changes, but the cluster tolerates two failures only after the last one.
