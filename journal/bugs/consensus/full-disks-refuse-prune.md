# Disks that coefficient files had filled could not be pruned

**Found by** two models that wrote none of the code, running id retrains on small disks. Once a coefficient file no longer fitted, all replicas were
unready and none led, so `model prune` and `retrain --cancel` failed. Each disk still had more than `min_free_bytes`.

**Cause.** A replica that refused an upload no larger than its largest blob counted as full until that upload would fit. All replicas store the same
files, so they did so together.

**Fix.** A refused upload delays only its commit. A round must leave 1/256 of `min_free_bytes` more, so that the small commits after it leave the
replica ready. A pruning, a deletion and a revert may use the reserve, as a cancellation already could.

**Test.** `test_disks_without_room_for_a_usual_file_stay_ready_and_can_be_pruned` and the test after it, in `tests/storage/test_full_disks.py`.
The first replaces a test that required the replica to become unready.

**Cost.** 256 KiB of each disk by default. If other programs take a majority of the disks below `min_free_bytes`, the operator must still free that
space or lower the setting first.
