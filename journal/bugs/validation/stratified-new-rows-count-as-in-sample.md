# New rows of a stratified sample counted as in sample

A model that wrote none of the code found it, testing [a rule for corrected columns](corrected-column-counts-as-new-rows.md). A snapshot was replaced by an independent sample with the same quota for each label and country.
All 6 numeric columns were new, but `is_in_sample` was true. No release had the rule.

**Cause.** The rule accepted equal totals with half of the means equal. Quotas fix the totals and the means of the strata's features, which were the majority.

**Fix.** The rule is removed. Leaving out the 0/1 features would not suffice: strata in numeric columns, such as a position from 0 to 3, gave the same wrong flag.

**Test.** `test_new_rows_of_a_stratified_sample_are_not_in_sample` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** A corrected column makes the flag false again.

**Still open.** The strata's equal means lower the mean square of [the comparison](new-rows-count-as-in-sample.md), also now that [numeric features come first](categories-hide-new-rows.md).
`test_new_rows_with_one_feature_beside_many_strata_are_not_in_sample` is an expected failure.

**Failed attempt.** Equal means were left out of the mean square. The table counts the snapshots of 4,000 rows in 40 strata that were in sample, of 20 new ones and of 20 with 2 to 40 corrected cells in one column.

| Numeric features | New | Corrected | New, without equal means | Corrected, without equal means |
|---|---|---|---|---|
| 1 | 14 | 20 | 0 | 0 |
| 2 | 7 | 20 | 0 | 0 |
| 6 | 0 | 20 | 0 | 0 |

That replaces one wrong flag by another, so it was removed. With one feature, a correction and a new sample can have exactly the same means, so no rule on the stored means separates them.
That needs a sketch of the rows, which workers do not compute.
