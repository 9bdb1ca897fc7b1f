# Scoring retries returned to one point until `max_rounds`

**Found by** a model that wrote none of the code, testing [the search for shifts](discrete-columns-prevent-convergence.md).

**Symptom.** 40,000 rows with 4 sparse columns and two millisecond timestamps ended unconverged after 50 rounds. One cycle of 5 rounds
repeated. Before the search existed, they converged in 12.

**Cause.** A scoring error near the tolerance allows retries, on the assumption that each step changes the last bits of the coefficients.
Since the intercept is rounded, every retry is a restart. Newton's method then returns to the same optimum, and quantization to the same point.

**Fix.** From the third large result on, each coefficient without a shift from the search gets a random one, seeded by the round's number.
It is within 1/8 of the search's range, which moves a term by several last bits for about 1e-11 of gap. As before, the result is only a
starting point. Its gap is verified and its scoring error is measured, so the tolerance and its argument are unchanged.

That table now converges in 17 rounds. Of 80 like it, on seeds that did not guide the fix, 74 converge instead of 72, in 914 rounds instead of 957.
None exceeded its `gap_bound` in 31 orders. A retry is a random draw, so a table near the tolerance can also lose. Of 70 further tables,
3 converged only with the fix, and 1 only without it.

Random shifts from the second result on were rejected: they added 3 rounds to a retrain whose error of 4e-7 no retry can repair.

**Test.** `test_scoring_retries_do_not_return_to_one_quantized_point`.

**Cost.** None in rounds or formats.

**Still refused.** A table ends unconverged after 4 results above 1.1e-8. The independent review's second table, which never converged with a scoring
round, now does so after 15 rounds instead of 50.
