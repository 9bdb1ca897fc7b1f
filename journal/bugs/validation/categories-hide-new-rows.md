# A column with many categories hid new rows from `is_in_sample`

Found by a model that wrote none of the code, measuring [the flag on stratified samples](stratified-new-rows-count-as-in-sample.md).

**Symptom.** With quotas for 40 countries and 6 numeric features, `is_in_sample` was true for 20 of 20 snapshots of new rows.

**Cause.** A model stored the means of its first 32 features. Those were all indicators of the country, so no numeric feature was compared.

**Fix.** Two-valued features are chosen last. The flag is then true for 0 of those 20 snapshots, and still for 20 of 20 with a few corrected cells.

**Test.** `test_numeric_features_after_many_categories_are_compared` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** A [correction that moves the mean](corrected-column-counts-as-new-rows.md) of a numeric column that was not compared before now makes the flag false.
