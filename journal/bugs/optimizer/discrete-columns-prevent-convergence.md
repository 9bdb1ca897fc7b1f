# Columns with a few fractional values beside timestamps ended unconverged

**Found by** the model that wrote [the previous fix](zero-inflated-columns-prevent-convergence.md), in its survey of generated click tables.

**Symptom.** Beside terms of 3e8 or more, 11 of 600 tables ended unconverged that had converged before the scoring round existed. Common
readers scored their models within 1e-8. Tables with many columns of a few click rates were mostly refused, and one retrain took 6 scoring rounds.

**Cause.** The estimate was suspected, but the models themselves were too sensitive. Each small term is rounded to the last bit of the large
ones. On 8 tables of click rates, the loss had a deviation of 1.8e-9 to 3.6e-9 over the sampled orders, and 3 exceeded 1e-8 in one of them. The only remedy
was for integer columns, so a retry drew another model with the same deviation.

**Fix.** `optimizer/accuracy/quantization.py` lowers the error itself, and the estimate keeps its 4 deviations. The tolerance leaves each coefficient
a range in which its terms pass hundreds of multiples of that last bit. For a column with few values, some coefficient in that range puts
all of them near a multiple. The workers search for it in the scoring round, without the labels, and the leader restarts at the largest
worker's result. On those 8 tables the deviation fell to 0.3e-9 to 0.7e-9. The intercept is now rounded too.

Seeds that did not guide the fix, with each model scored in 31 orders against extended precision:

| Problems | Measured | Without a scoring round | Before | After |
|---|---|---|---|---|
| 600 click tables | Converged | 552 | 554 | 574 |
| | Converged, but over `gap_bound` | 17 | 0 | 0 |
| 100 tables of 23 columns with 4 click rates each | Converged | 74 | 17 | 100 |
| | Converged, but over `gap_bound` | 11 | 0 | 0 |
| 160 with interactions of 1 to 4 discrete columns | Converged | 133 | 130 | 157 |
| | Converged, but over `gap_bound` | 43 | 0 | 0 |

Every table that converged before still does. Of those that converged without a scoring round, one is refused, and its model was 3e-8 off.
45 tables were also scored in 3,000 random summation trees. 10 of the earlier final models exceeded 1e-8 in one, and were rightly refused.
All 45 now converge, and none exceeds its `gap_bound`.

**Tests.** `tests/optimizer/test_coefficient_shifts.py` and `test_large_terms_take_few_scoring_rounds`.

**Cost.** A scoring query gains the optional `shift_query`, and its answer one number for each feature. A first result that is too large now
nearly always causes a restart, which takes 2 or 3 rounds. The 600 tables took 5,579 rounds instead of 5,528.

| Rejected | Reason |
|---|---|
| Measure only the arithmetic of `Model` | `converged` holds for any order, and 10 of the 45 models broke 1e-8 in some |
| Twice the gap for the shifts | No further table of 300 converged |
| No retries after 4 large results, also near the tolerance | Lasso seed 7 ends unconverged |

**Still refused.** Columns with many values cannot be shifted so. 26 of the 600 tables, with terms of 7e8 to 6e9, end unconverged as they
always did. In 3 of them the estimate is about 1e-8, so they retry until `max_rounds`. The differential benchmarks are unchanged: 16 of
417 retrains end unconverged, and 25 of 332 with `l1`. Of the 16, 11 have an optimum that float64 cannot score, 4 a sentinel and 1 a dependent column.
