# A delayed retrain took the next period's files

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** A retrain of `latest` waited for a site. It was superseded, and its successor stayed delayed. 0.5.0 published the successor.

**Cause.** The waiting retrain registered the rewrite as a correction, and so gave the new files its own time.

**Fix.** Files that replace those of a time's first listing get that time only when an attempt publishes them.

**Test.** `test_replacing_files_have_a_time_only_once_they_are_trained_on` in `tests/control/test_registrations.py`.

**Cost.** A real correction of a retrain that never publishes counts as new at the next time, as in 0.5.0. Only the writer knows which of the two it is.
