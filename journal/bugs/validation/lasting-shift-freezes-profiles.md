# After a lasting shift of one column, all columns were judged by the hour before it

A model that wrote none of the code found it, testing [the attempted fix for shared shifts](shift-of-two-hours-stays-in-windows.md). A column that began after the shift became constant, and was
published. A column whose zeros grew gradually was rejected.

**Cause.** The first version of that attempt kept the whole table of accepted profiles unchanged for up to 23 hours.

**Fix.** A second version stored only the earlier means beside the table. It caused another bug, so the whole attempt was reverted.

**Test.** `test_other_columns_are_judged_by_the_last_hour_while_a_shift_lasts` in `tests/validation/test_culprits.py`.

**Cost.** A shift that two hours share stays in later windows.
