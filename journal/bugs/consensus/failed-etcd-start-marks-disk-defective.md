# Any failed start of etcd marked a healthy disk as defective

**Found by** a model that wrote none of the code, reviewing the recovery.

**Symptom.** The members' key files were absent for 8 s. A minute after their return, every replica still answered 503 and asked
for a rebuild. By reading, such a false defect on the only current disk, with one old disk, could also lose a write.

**Cause.** Every exit of a starting member counted as damaged data, and only a rejoin cleared that.

**Fix.** A failed start is now a problem of the machine: the disk's log still counts, and is awaited if it is the newest. The
supervisor then runs etcd with the same options on an empty directory of the same disk, until that succeeds, and starts the member
again. Only a second failure, after a successful trial, is a defect. A defect is forgotten if the cluster has not started within
twice `unresponsive_member`.

**Rejected on paper.** Classifying etcd's messages: they differ between releases, and an unknown one would be a guess either way.

**Tests.** `test_members_start_again_once_the_cause_of_their_failed_start_is_gone` and
`test_only_current_disk_is_awaited_while_its_member_fails_to_start` in `tests/storage/consensus/test_damaged_database.py`.

**Cost.** A database on which etcd cannot start is set aside after one trial and one more start. The trial needs 128 MB of free space.
