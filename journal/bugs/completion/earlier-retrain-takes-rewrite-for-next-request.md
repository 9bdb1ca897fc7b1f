# An unfinished retrain published files that were written for the next time's request

Found by the model that was fixing [the next cycle's files](next-period-counts-as-correction.md), reading the code, and reproduced with the leader's listings and control state in one process.

**Symptom.** A retrain of `latest` or `hour=05` was unfinished, and that of the next time waited for new files. One of two sites was rewritten. The earlier retrain
published that site's new files with the other's old ones.

**Cause.** The later request takes over the name's record, and only the retrain that has the record was checked.

**Fix.** A retrain whose newest snapshot changes is superseded if a later time of its name was requested after it, and is unfinished. A request for the earlier time
that follows both, or `allow_older`, still declares a correction. Without a root, the later request supersedes the retrain at once, as before.

**Tests.** `test_unfinished_retrain_takes_no_rewrite_once_the_next_time_is_requested` and the next, in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** A real correction at that moment ends the retrain, which must be submitted again, unless all files are new and the later time takes them.

**A superseded follow-up.** Its retrain reported `failed` while its partial model stayed in service. A model that wrote none of the code found that, testing the fix, which caused it.
`apply_listing` did not restore the earlier result, since the same files would have started the follow-up again. It now does, and `Retrain.has_next_cycle_files` prevents follow-ups until the next request.
Release 0.5.0 ignores that field. The test is `test_retrain_in_service_stays_published_if_its_follow_up_meets_the_next_times_files` in `tests/control/test_recurring_names.py`.

That fix [cleared another retrain's rejection from the metrics](../control/superseded-follow-up-hides-rejection.md), and left out [a later time that has ended](follow-up-takes-files-of-ended-time.md).
