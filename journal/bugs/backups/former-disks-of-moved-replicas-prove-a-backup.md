# The former disks of moved replicas made a stale backup look current

Found by a model that wrote none of the code, testing backups.

**Symptom.** Two of three replicas moved away from a shared state root, and the third stopped. A backup of that root exited 0 with version 6, while the moved ones served version 9.

**Cause.** A source with a disk for every name needs no other proof, and the former disks still had their names.

**Fix.** A disk counts only if its replica's URL equals that in the newest disks' lists. Otherwise the replicas are asked.

**Limit.** If every replica got a new disk at its former address, the former disks equal those of a stopped deployment.

**Test.** `test_former_disks_of_moved_replicas_prove_nothing` in `tests/storage/test_stale_sources.py`.

**Cost.** None for a deployment whose addresses have not changed.
