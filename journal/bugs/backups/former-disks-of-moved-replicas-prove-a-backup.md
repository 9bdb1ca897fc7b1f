# The former disks of moved replicas made a stale backup look current

Found by a model that wrote none of the code, testing backups.

**Symptom.** Two of three replicas moved away from a shared state root, and the third stopped. A backup of that root exited 0 with version 6, while the moved ones served version 9.

**Cause.** A source with a disk for every name needs no other proof, and the former disks still had their names.

**Fix.** A disk counts only if its replica's URL equals that in the newest disks' lists. Otherwise the replicas are asked. The first version still passed the former disks if every replica had got a new one at its
address. So a ready replica of the same cluster now counts even against a disk for every name.

**Limit.** If every replica got a new disk at its former address and none is ready, the former disks equal those of a stopped deployment.

**Tests.** The two tests of former disks in `tests/storage/test_stale_sources.py`.
`test_former_disks_of_all_replicas_are_no_source_while_no_successor_is_ready` in `tests/storage/test_known_issues.py` is an expected failure.

**Cost.** Every backup asks the replicas, which takes up to 15 s if they are cut off or have no quorum.
