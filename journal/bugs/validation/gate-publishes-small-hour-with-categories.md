# The gate published a small hour whose categories had become rare

A model that wrote none of the code found it while testing the release gate.
With 1,000 campaigns, a model of 1,000 rows replaced one of 150,000, and was 12% worse.

**Cause.** The model in service was converted to the candidate's encoding, and lost the coefficients of all categories with
under 5 rows. The gate then saw two equal models.

**Fix.** Those categories are merged into one calibrated coefficient, and the cost of merging counts against the candidate. It is
weighted by the new rows, so a campaign that has ended costs nothing.

**Test.** `test_a_small_hour_whose_categories_have_become_rare_is_rejected` and
`test_categories_that_have_left_the_traffic_cost_nothing`.

**Cost.** That of [the substitute](gate-substitute.md).
