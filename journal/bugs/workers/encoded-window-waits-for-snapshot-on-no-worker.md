# An encoded window waited for a snapshot on no worker

A model that wrote none of the code found it, testing retrains. With `missing` or `categorical`, the retrain stayed delayed
at 50% coverage instead of skipping the older snapshot.

**Cause.** The profile round never called `Supervisor.update_exclusions`, which raises the skip.

**Fix.** The profile round uses the supervisor's exclusions, timeouts, readmission and close condition. A readmitted split
that the request has already accepted reopens the request, and the profiles are kept.

**Tests.** `test_profile_round_reports_an_older_snapshot_that_is_on_no_worker` in `tests/training/test_bad_files.py`. The
simulated workers now profile, so random faults also run against encoded models, packed files, hung reads and restarts within
a round.

**Cost.** A file without a reader is awaited for the disconnect grace of 5 s in the profile round too. Not measured.
