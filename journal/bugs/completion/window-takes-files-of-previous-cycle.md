# With recurring names, a window takes the previous day's files of a missed hour

Found by a model that wrote none of the code, testing clients' requests.

**Symptom.** The writer missed `hour-04`, whose own retrain waited. The window of `hour-05` took its files as one hour old, and skipped nothing.

**Cause.** Only the newest snapshot was compared with the record of its name.

**Fix.** The window skips an older snapshot whose [summary](recurring-name-takes-old-files-of-a-late-site.md) may share a file with one of another time.
It also records its older snapshots, which may have no retrain of their own, but only those that were written before its newest one. The others may
already be of the next cycle, and their own retrains would wait for ever.

**Tests.** `tests/nodes/coordinator/test_recurring_files.py` and `tests/nodes/coordinator/test_simulated_writer.py`.

**Cost.** A new leader lists such a window again, because a stored round has no modification times; not measured.
