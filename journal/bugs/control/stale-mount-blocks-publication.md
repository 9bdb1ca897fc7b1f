# A leader with a stale mount never handed over

**Found by** a model that wrote none of the code, reproducing a known issue. The leader's mount kept showing only `hour-1`. The retrain of `hour-2`
waited for its marker for good, although both followers saw it.

**Cause.** The replicas compared only whether they could list each root.

**Fix.** While a retrain waits for its snapshot, or a due time for the next of its series, each replica reports a view of a mounted root: a digest of the
snapshot's files, or the newest complete name that has had no retrain. The leader hands over if a majority has another view for 18 probes, while its own
does not change.

**Failed attempt.** Preferring one peer's later modification times [published a withdrawn snapshot](stale-follower-publishes-withdrawn-snapshot.md), and
[made leaders on mirrors resign](equal-mirrors-cause-resignations.md). Its view of a series was the highest name, so a rejected `hour-100` hid a stale mount.

**Limits.** A majority of the configured replicas must answer and agree, so with two replicas, or two of three running, a stale leader stays. Before a schedule
without a pattern has a series, nothing is compared. A peer of release 0.5.0 reports nothing.

**Test.** `tests/nodes/coordinator/test_stale_mount.py`.

**Cost.** During such a wait, each replica lists the snapshot or the series, or reads the table's log, every 4 s (not measured).
