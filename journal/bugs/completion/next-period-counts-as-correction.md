# The next cycle's files counted as a correction of a recurring name (partly open)

**Suspected by** a model that read the code, and reproduced on real processes with `second=%S`. A retrain that had waited for workers for a whole cycle published the next
cycle's rows, and the retrain of their own time then waited. A window of a whole cycle trained on them as its oldest snapshot.

**Cause.** Any new files replaced those that a retrain had listed for the same logical time.

**Fix.** If the recorded files were modified before the name's next period began, and a present one after that, a window skips the snapshot. Its unfinished retrain
waits, until a request for the next time supersedes it or a repeated request declares a correction. A replay is unaffected, because its recorded files are late too.

**What no fix can do.** `latest` has no period, and a writer may be early: such a rewrite has the same bytes and times as a correction.

**Not tried.** The same rule for workers' disks that no root lists. The leader stores no modification times of those.

**Tests.** The four from `test_unfinished_retrain_leaves_the_next_periods_files_to_their_time` on, in `tests/nodes/coordinator/test_recurring_files.py`.
The case without a root is an expected failure in `tests/nodes/coordinator/test_private_disk_cycles.py`.

**Cost.** A window skips a real correction that is written a whole cycle late. No further read.
