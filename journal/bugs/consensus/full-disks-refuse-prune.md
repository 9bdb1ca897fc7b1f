# Disks that coefficient files had filled could not be pruned

**Found by** two models that wrote none of the code, running id retrains on small disks. Once a coefficient file no longer fitted, all replicas were
unready and none led, so `model prune` and `retrain --cancel` failed. Each disk still had more than `min_free_bytes`.

**Cause.** A replica that refused an upload no larger than its largest blob counted as full until that upload would fit. All replicas store the same
files, so they did so together.

**Fix.** A refused round delays only its commit. A pruning, a deletion and a revert may use the reserve, as a cancellation already could.
Those small commits can take the disks below `min_free_bytes`. So an unready replica now leads if a majority has a disk problem and no reachable replica is without one.

**Failed attempt.** A margin that rounds leave above `min_free_bytes` refused rounds that fitted, and did not help if another program filled the disks.

**Test.** `test_disks_without_room_for_a_usual_file_stay_ready_and_can_be_pruned` and the test after it, in `tests/storage/test_full_disks.py`.
The first replaces a test that required the replica to become unready.

**Cost.** An optional field in the replicas' state reports, which release 0.5.0 ignores. No command works on disks with less than 8 MiB free, for which `test_nearly_full_disk_can_be_pruned` has an expected failure.
