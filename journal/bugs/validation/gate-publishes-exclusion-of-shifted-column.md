# The gate published the exclusion of a column whose mean had moved

A model that wrote none of the code found it, testing the latest changes to the release gate. A request excluded a valuable column, offset
or categorical column whose mean had moved by one standard deviation. Its model was published 7 to 8% worse.

**Cause.** The [substitute](gate-substitute.md) replaces the column at its old mean, so it is miscalibrated where the model in service is
not. The gain from the candidate's new intercept was credited against the omission.

**Fix.** A gain that the substitute would get from a new intercept is no credit against an omitted column. Workers sum the substitute's
probabilities and their curvature, from which the gate estimates that gain.

**Test.** `test_a_valuable_column_whose_mean_has_moved_cannot_be_excluded` in `tests/validation/test_substitute.py`.

**Cost.** Loss sums gain two numbers. The time is not measured. A true change of the click rate no longer excuses the exclusion of a
valuable column in the same hour.
