# A delayed request for hour-23 replaces a later request's hour-00

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** A schedule with `hour-%H` was paused. A request for `hour-23` waited for a worker while one for `hour-00` was
published, and then replaced it.

**Cause.** The queue ordered two operators' requests by their numbers alone, and the check at publication assumed that the later
one had superseded the other.

**Fix.** `ModelRecord.is_older_snapshot` orders two snapshots by the schedule's cycle if the modification time of the later one
confirms that order, and otherwise by their numbers. Admission, superseding, overrides and promotions use it for operators'
requests. So an override of `hour-23` also keeps the rejection of `hour-00` in `status`.

**Test.** `test_request_after_a_wraparound_supersedes_the_delayed_request` and
`test_override_keeps_the_failure_of_the_hour_after_a_wraparound` in `tests/coordinator/test_wrapping_names.py`.

**Cost.** None beyond the [modification times](corrected-lag-stalls-schedule.md). Without a data root there are none, so two
requests are still ordered by their numbers.
