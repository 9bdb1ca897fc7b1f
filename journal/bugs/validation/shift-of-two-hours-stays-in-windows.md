# A shift that two hours shared stayed in later windows (partly open)

A model found it while adding [the check of shifted columns](../../decisions/gate-contradictions.md). A column was in kelvins instead of Celsius for two
published hours. After it had returned, both hours stayed in the window, and the model lost the column's slope.

**Cause.** Only the newest snapshot was left unaccepted. The second hour shared the first one's means, so both were accepted.
If they had been judged, they would have been the majority of the judged snapshots.

**Fix.** The means before a shift are stored, and the snapshots that share it are compared with them in each window, until they fill it or number 24. Those means count as a vote for the newest snapshot.

**Measured** on 16 generated series with windows of 3 to 6. The shifted hours were skipped in all 16, against 10 before. With a lasting shift, none of 207 retrains
was rejected or skipped an hour, as before.

**Tests.** `test_a_published_hour_with_a_shifted_column_is_skipped_once_the_column_has_returned` and `test_a_shift_that_fills_the_window_is_accepted` in `tests/validation/test_culprits.py`.

**Cost.** After a lasting shift, up to 23 snapshots send their column sums again in each window. The time was not measured.

**No fix is possible for the shifted hours themselves.** A producer that changes to kelvins for good writes the same files, and its hours must be published:
the model in service is far worse on them. Only the return distinguishes the two, and a shift that has filled the window counts as lasting.
