# New rows of a stratified sample counted as in sample

A model that wrote none of the code found it, testing [a rule for corrected columns](corrected-column-counts-as-new-rows.md). A snapshot was replaced by an independent sample with the same quota for each label and country.
All 6 numeric columns were new, but `is_in_sample` was true. No release had the rule.

**Cause.** The rule accepted equal totals with half of the means equal. Quotas fix the totals and the means of the strata's features, which were the majority.

**Fix.** The rule is removed. Leaving out the 0/1 features would not suffice: strata in numeric columns, such as a position from 0 to 3, gave the same wrong flag.

**Test.** `test_new_rows_of_a_stratified_sample_are_not_in_sample` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** A corrected column makes the flag false again.

**Limit.** The strata's equal means still lower the mean square of [the comparison](new-rows-count-as-in-sample.md). By its distribution, new rows with 2 random and 6 fixed features are in sample 15% of the time, and with 6 and 7 features 0.3%. That was not measured.
