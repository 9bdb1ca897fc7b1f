# Replaced units accepted any change of a newer column

A model that wrote none of the code found it, testing sites, overrides and the release gate. After one override of
units, a feature that was added later was multiplied by 1,000, and that hour was published.

**Cause.** The replaced units had no bounds for the new column. Nothing differs from unknown bounds, so the hour counted
as a return to them.

**Fix.** A return is decided for each changed column, and needs earlier bounds for that column.

**Test.** `test_replaced_units_do_not_excuse_a_column_that_they_lack` in `tests/validation/test_baseline_changes.py`.

**Cost.** None.
