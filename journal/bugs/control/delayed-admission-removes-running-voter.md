# A delayed request for admission removed a running voter

**Found by** a model that wrote none of the code, reading the recovery. It was then reproduced with real members.

**Symptom.** A returning replica's request can wait in the socket of a paused sponsor while the replica rejoins through another one. When the
sponsor read it, it removed the running member. With a third replica down, the cluster then had no quorum, although two of three ran.
No write was lost, because the removal itself needs a majority.

**Cause.** `admit_learner` assumed that its caller's member is stopped.

**Fix.** A request names the caller's incarnation, which every request replaces. The sponsor fetches the caller's report, and proceeds only if
that has the same incarnation, or if nothing listens at the caller's address.

**Test.** `test_delayed_admission_request_does_not_remove_a_running_voter` in `tests/storage/consensus/test_majority.py`.

**Cost.** One more request for each admission; not measured. A sponsor that cannot reach its caller refuses it, and the caller asks another.

## The other suspicions about consensus

| Suspicion | Result |
|---|---|
| A false defect on the only current disk, with one old disk, loses a write | [Fixed](../consensus/failed-etcd-start-marks-disk-defective.md), and tested with real members |
| Faults during a recovery | `tests/faults/test_recovery_faults.py` stops replicas at nine stages of a return and six of a cluster's restart, and flips bits in their databases, with 3 and 5 replicas |
| etcd's alarm for a database above its quota of 2 GiB is never detected | Not reproduced. [The database does not grow](../../decisions/store-interface.md) with the history, and the product has no setting that lowers the quota |
