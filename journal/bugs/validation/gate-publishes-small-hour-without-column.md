# An absent column's mean hid an overfitted hour

A model that wrote none of the code found it while testing the release gate.
An hour of 800 rows lacked a weak column whose mean was 40. Its model was published, 13% worse.

**Cause.** The model in service was scored with that column at 0, and its inflated loss capped the expected increase.

**Fix.** The column is replaced by its regression on the remaining features and the intercept. Missing cells that the model in
service cannot score had the same effect, and now count as their column's mean.

**Test.** `test_the_mean_of_a_column_that_the_files_lack_does_not_hide_overfitting` and
`test_newly_allowed_missing_cells_do_not_hide_overfitting`.

**Cost.** That of [the substitute](gate-substitute.md).
