# Disks that were briefly full counted as corrupt

**Found by** a model that wrote none of the code, testing replicas on real processes.

**Symptom.** Three disks were full for 15 s. After 200 MB had been freed on each, all replicas stayed at 503, with the message for
which the manual prescribes a rebuild.

**Cause.** The check for free space counts etcd's own log files as available, so etcd was started, and its exit for lack of space
was recorded as a defect.

**Fix, cost and failed attempts.** Those of [any failed start](failed-etcd-start-marks-disk-defective.md): the trial fails while the
disk is full, and the member starts once it succeeds. A better estimate of the space was rejected, because the disk can fill
between the estimate and the start.

**Tests.** The project's tests for that fix make the start fail by a missing file, because filling a disk needs a mount. The original
case, on full tmpfs mounts, recovers by itself.
