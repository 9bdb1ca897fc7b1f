# A cluster's backtest never ended at an hour with missing files

**Found by.** A model that wrote none of the code, testing the operator's tools.

**Symptom.** One hour had no `_SUCCESS` on the workers' disks, or under a root lacked a file of its manifest. After 150 s the candidate
was still `delayed`, and no table was written. Separately, by reading: the 10 s counted from the submission, so one failed listing
cancelled a candidate that had been queued for longer.

**Cause.** `_run_on_cluster` applied its timeout only to the leader's own wait for a snapshot. Missing shards delay a running retrain, without a timeout.

**Fix.** The leader reports `progress.lacks_files`: the listed files cannot give the newest snapshot its minimum coverage. Slow workers, failed reads
of listed files and a window's older snapshots do not set it. The backtest cancels a candidate after 10 consecutive seconds in that state
with every expected worker connected, or in the leader's wait.

**Failed attempts.** Counting every split without a usable worker, unless a worker had an error, still hung on an hour whose directory
no worker had. Checking only `workers` of the cluster's status skipped a healthy hour after a worker was killed: that list omits the disconnected ones.

**Cost.** One more field of the status, and one status request for each poll in that state. The backtest still waits if the leader has release 0.5.0,
or while any expected worker is absent. A worker whose listing fails for 10 s is not told from one without the files, so an outage of 30 s skipped two healthy hours, with exit status 1.
That of a root already did so; `test_hour_is_not_incomplete_during_a_storage_outage` is an expected failure for it.

**Tests.** In `tests/cli/test_backtest.py`: `test_cluster_skips_only_the_hour_that_lacks_a_file_of_its_manifest` and
`test_timeout_counts_from_the_start_of_each_wait`. Two more show that an absent worker's hour is not skipped.
`test_hour_with_missing_files_is_cancelled_within_a_day` is an expected failure for the wait without a timeout.
