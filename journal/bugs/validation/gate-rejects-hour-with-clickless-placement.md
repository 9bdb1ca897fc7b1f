# The gate rejected a better hour in which a placement had no clicks

A model that wrote none of the code found it while testing the fixes to the release gate. Four of five hours of 25,000 rows
were rejected after 4% of the rows stopped getting clicks. They were 0.8 to 1.0% better on new rows.

**Cause.** The extrapolation loss summed the asymmetry of the divergence over all rows. A segment without clicks moves
many margins by 4 to 7, which gave the same sums as a few rows of a heavy-tailed column.

**Fix.** Only a row whose margin moves by 10 or more adds to the extrapolation loss. The default `l2` stops the
coefficient of a flag before that.

**Test.** `test_a_small_hour_with_a_clickless_segment_is_published`.

**Cost.** On 324 simulated hours, which also guided the limit, the gate publishes 155 of 156 healthy hours with a
drifting flag, up from 136. Of those with sparse columns, it publishes 1 of 20 that are over 5% worse, as before, and
3 of 20 that are 3 to 5% worse, up from 2. With a much lower `l2`, a flag can still move a margin by 10.

**Failed attempts.** Eleven other discounts of the two sums were tried. Each that published over 150 of the healthy
hours also published at least 3 of the 20 worst.
