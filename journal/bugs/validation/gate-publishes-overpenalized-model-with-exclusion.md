# An excluded column's mean hid a large penalty

A model that wrote none of the code found it while testing the release gate.
A request with `l2 = 1` also excluded a weak column whose mean was 40. Its model was published, 12% worse.

**Cause.** The model in service was scored with that column at 0, so it looked far worse than it was.

**Fix.** The column is replaced by its regression on the remaining features and the intercept.

**Test.** `test_the_mean_of_an_excluded_column_does_not_hide_a_large_penalty`.

**Cost.** That of [the substitute](gate-substitute.md).
