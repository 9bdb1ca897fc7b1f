# New categories in several columns make a healthy hour unfit (open)

A model found it while testing the check of segments. New categories of three columns, all with few clicks, took over 40% of one country's rows, and the country seemed to have lost its clicks.

**Cause.** New segments excuse only the largest column's shortfall, because [each column may show the same rows](../../decisions/gate-combined-faults.md).
Workers send no sums of pairs of columns, so the gate cannot see whether they overlap.

**Failed attempt.** The columns' shortfalls were added, and equal ones counted once. Of 30 generated healthy hours none was rejected, against 9. But of 30 in which a country had
lost most clicks beside a new campaign that three columns showed, 15 were rejected, against 22. It was reverted.

**Test.** `test_disjoint_new_categories_of_several_columns_excuse_a_shortfall` in `tests/validation/test_segments.py` is an expected failure.
