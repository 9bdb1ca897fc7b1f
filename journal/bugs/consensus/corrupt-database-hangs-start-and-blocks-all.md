# A database on which etcd hangs kept every replica at 503

**Found by** a model that wrote none of the code, testing the fixes of the replicas' recovery. Release 0.3.0 has it too.

**Symptom.** One flipped bit made etcd loop while it opened the database with the longest log. The two intact replicas waited for it
without end.

**Cause.** Only an exit counted as a failed start. A timeout did not, because a member without a quorum times out too.

**Fix.** A member's peer port answers as soon as it has opened its data, with or without a quorum. A start that ends before that, by
a timeout or a signal, is now a [failed start](failed-etcd-start-marks-disk-defective.md), and a defect if it recurs after a trial.

**Test.** `test_disk_on_which_etcd_hangs_at_its_start_is_replaced` in `tests/storage/consensus/test_damaged_database.py`, which locks the file.

**Cost.** Such a disk delays the start by twice `unresponsive_member`. No attempt failed.
