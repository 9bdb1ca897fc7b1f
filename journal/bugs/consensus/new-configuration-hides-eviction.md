# A configuration that named a new replica hid a committed eviction

A model that wrote none of the code found it, restarting the two survivors of three with the configuration that names the lost replica's successor. Both waited for the evicted replica, and `replica apply --stopped` failed.

**Cause.** A disk reports no eviction while the configuration names a replica that it does not know, because it [may precede a growth](old-disks-form-quorum-after-growth.md). Only a read of the store ended that, and the store needed the restart.

**Fix.** It also ends once each of those replicas has reported a generation no later than the disk's. If they had been added nevertheless, their disks would be old or empty too, and with the
former majority those are no minority. The disk's report is now completed for every plan, not once for each start.

**Test.** `test_restart_omits_an_evicted_replica_once_its_configured_successor_has_reported` in `tests/storage/consensus/test_eviction.py`. It also shows that they wait until the successor runs.

**Cost.** None measured. The survivors still wait while a newly configured replica is not running.
