# A corrupt database on a nearly full disk kept every replica at 503

**Found by** a model that wrote none of the code, testing the fixes of the replicas' recovery. The [trial start](failed-etcd-start-marks-disk-defective.md) introduced it.

**Symptom.** etcd could not open the database with the longest log, and the others waited for that disk without end.

**Cause.** The trial needs room for a second log. It failed for lack of that, so the defect was never recorded.

**Fix.** If only the trial lacks space, it runs again in the temporary directory. If the member lacks space too, it is started again
once one log segment is free, and that failure never counts as a defect. A first version started it again at once, which would have
shown the other replicas a usable disk most of the time, and kept them waiting for it.

**Test.** `test_trial_without_room_on_the_disk_runs_elsewhere_unless_the_member_lacks_room_too` in
`tests/storage/consensus/test_damaged_database.py`. The original case, on a small tmpfs, recovers.

**Cost.** Up to 128 MB in the temporary directory for about a second.
