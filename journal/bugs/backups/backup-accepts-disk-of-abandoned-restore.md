# A backup took the disk of an abandoned restore by release 0.5.0 as current

Found by a model that wrote none of the code, testing [the separation of such disks](second-restore-shares-cluster-id.md).

**Symptom.** That disk had the cluster's `cluster_id` and more commits, so it lacked nothing by its numbers. Its backup had no omissions, and lacked the model in service.

**Fix.** A ready replica has every commit that was indexed before it was asked, so a source with more is of another history. One with fewer was already refused.

**Limit.** At the moment at which both have equally many, it passes.

**Test.** `test_no_replica_copies_a_disk_of_another_restore_by_release_0_5` in `tests/storage/test_cluster_identity.py`.

**Cost.** None.
