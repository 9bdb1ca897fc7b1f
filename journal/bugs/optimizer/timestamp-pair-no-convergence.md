# A reader's rounding of large terms (partly open)

**Found by** a review of release 0.3.0 and its tests, and by the differential tests. A model that wrote none of the code confirmed the
first symptom with its own solver.

**Symptoms.** Two millisecond timestamps whose difference of about 200 predicts the label ended unconverged on 20,000 rows, although the
last point met 1e-8. And lasso seed 62 was `converged` with a bound of 5e-9, although scoring in float64 changed its loss by 3.1e-8.

**Cause.** `converged` holds for a reader that sums a margin in any order. The leader estimated that error by a formula which assumed
that it averages over the rows. Rows with equal values have equal errors, so beside a badly fitted count the formula was too small. For the
timestamps it was twice the real error.

**Fix.** `optimizer/accuracy/scoring_error.py`, described in [the method](../../../docs/method.md#rounding):

1. A worst-case bound without assumptions decides ordinary retrains.
2. Otherwise the workers score their rows in float64, in every order if there are few terms, and else in a sample of orders.
3. If that error is too large, the coefficients of integer columns are rounded so that their additions are exact, and the retrain restarts there.

With more than 5 terms, the bound is statistical. Enough terms allow so many orders that a search over the labels could find one beyond it.

| Measured | Before | After |
|---|---|---|
| The timestamps, on 20 seeds: converged | 0 | 20 |
| 480 problems with terms of 5e6 to 8e9, each scored in 125 orders: `converged` but over 1e-8 | 50 | 0 |
| The same: within 1e-8 but over `gap_bound` | 142 | 0 |
| The same: unconverged | 43 | 80 |
| `benchmarks.differential --first-seed 700000 --count 200 --schedule none`: unconverged, of 417 | 16 | 16 |
| The same: rounds | 4,554 | 4,645 |
| `--l1 1e-3 --first-seed 800000 --count 150`: unconverged, of 332 | 25 | 25 |

The 480 problems have 1 to 100 columns of counts, their logarithms, flags with and without an interaction, or normal values. They
guided the fix, whereas the differential seeds did not, and neither release reports a wrong `converged` on those.

**Tests.** `tests/optimizer/test_scoring_error.py`, `test_timestamps_that_differ_by_a_short_delay_converge` and
`test_the_scoring_error_of_counts_beside_timestamps_is_within_the_bound`. Seed 62 now ends unconverged: its last points score up to 2.4e-8 off.

**Cost.** A retrain with large terms, which includes sentinels, takes a further round that waits for every split, and at least 3 more if it
restarts. This fix at first [refused ordinary tables](zero-inflated-columns-prevent-convergence.md) and
[scored every row](scoring-round-dominates-wide-retrain.md), and the table shows that first form. Tasks, plans and points gain an optional
field, and a contribution's `curvature` holds the measured sums in that round.

| Failed attempt | Result |
|---|---|
| The worst case alone | 37 of 229 lasso retrains unconverged instead of 27. It refuses terms from about 1e7, as a start and an end in seconds have |
| Sampled orders alone | 10 of the 480 were over `gap_bound`, by up to 7 times. Among 100 flags, the sample missed the pair that interacts |
| Sampled orders and the worst case of one group, without rounding the coefficients | None was over, but 154 ended unconverged |

## Still open

These strict expected failures in `tests/differential/test_differential.py` accept no violation other than an unconverged retrain.
The figures are of the last accepted point in each hour.

| Seed | Cause | Exact gap | Scoring error in column order |
|---|---|---|---|
| Lasso 0 | Terms of 2e10 to 3e11 | 2e-9 to 6e-9 | 1e-7 to 1e-6 |
| Lasso 15 | A difference of 20 between timestamps that span 3e13 | 0 to 7e-5 | Below 4e-10 |
| Lasso 20 | Two columns hold 2^63 in the same row. One of three hours converges | 5e-8 and 1e-3 in the others | 0 and 1e-4 |
| Cancelling columns 0 | A sum of integers beyond 2^53 | 0 with `l1` | Below 4e-10 |

Lasso 0's optimum misses the promise by 10 to 100 times in the plainest order, so refusing it is right. The other three fail before
the scoring error is considered: the rounding of the cells hides the difference between the columns from the gradient. They need cells of
more than 48 bits, and exact integers beyond 2^53, which were not built. A model format that stores each column's origin would remove
most large terms, and was not built either.

Of the 50 seeds without `l1`, only 39 ends unconverged, which the test accepts as `unscorable_optimum`. Its exact optima have terms of
7e10 and 1e11 on 873 rows, and scoring them in column order changes the loss by 9e-9 and 7e-7.
