# A shift that two hours shared stayed in later windows

A model found it while adding [the check of shifted columns](../../decisions/gate-contradictions.md). A column was in kelvins instead of Celsius for two
published hours. After it had returned, both hours stayed in the window, and the model lost the column's slope.

**Cause.** Only the newest snapshot was left unaccepted. The second hour shared the first one's means, so both were accepted.
If they had been judged, they would have been the majority of the judged snapshots.

**Failed attempt.** The means before a shift were stored, and the snapshots that shared it were compared with them in each window, until they filled it or numbered 24. Those means counted as a vote for the newest snapshot.

**Measured** on 16 generated series with windows of 3 to 6. The shifted hours were skipped in all 16, against 10 before. With a lasting shift, none of 207 retrains
was rejected or skipped an hour, as before.

**Why it was reverted.** Its first version [froze the profiles](lasting-shift-freezes-profiles.md). A model that wrote none of the code then found that one hour and the stored means outvoted
the window's published hours. After four hours in kelvins, one hour in Celsius skipped all four, and its model's log-loss on the next hour was 35.8, against 0.41 without the attempt.
A healthy column that is at 20 for 8 hours and at 200 for 4 gave 42, against under 0.5. The original bug cost 5% to 7% in the first report's series.
Waiting for two returned hours would not help the periodic column (inferred).

**Tests.** `test_a_published_hour_with_a_shifted_column_is_skipped_once_the_column_has_returned` in `tests/validation/test_culprits.py` is an expected failure for two hours.
`test_one_hour_in_former_units_does_not_discard_the_window` in `tests/validation/test_known_misjudgments.py` fails with the attempt.

**No fix is possible for the shifted hours themselves.** A producer that changes to kelvins for good writes the same files, and its hours must be published:
the model in service is far worse on them. Only the return distinguishes the two, and a shift that has filled the window counts as lasting.

**Later change.** [This decision](../../decisions/gate-accepted-ranges.md) supersedes what is called open above.
