# A smaller hour of drifting ids was rejected (partly open)

A model found it with the long fault run. After a window of 3, every window of 1 of a small id model with a fixed `id_l2` was rejected as about 2% worse, although many of those models were better.

**Cause.** The expected loss is what the two optimisms predict, unless the measured loss is 3 standard deviations lower. That prediction assumes no drift. It also takes
half of the optimism for the excess loss, which is far too much for shrunken ids: 2.3% for a true 0.6% in the test's rows without drift.

**Fix.** The ids' measured loss is already too high, because their parameters are overcounted. For their share of the parameters, one standard deviation now bounds the prediction.

**Measured** by replaying the comparisons of generated id models on a cluster: 1 to 8 fields, some correlated, with drift, a fixed or default `id_l2`, and up to 20 times fewer rows.

| Settings | Rejected, of the models under 1% worse | Published, of the others |
|---|---|---|
| Those on which the rule was chosen | 101 of 1,188, against 127 | 189 of 722, as before |
| New seeds | 80 of 308, against 92 | 18 of about 250, as before |

**Failed attempts**, on the first set. Both also publish more worse models.

| Rule | Rejected | Published |
|---|---|---|
| The same bound, less a third of the ids' optimism | 29 | 221 |
| The measured loss, less that third, may lower the prediction by 2% | 94 | 195 |

**Later failed attempts**, for a fixed `id_l2`. Both models then shrink an id equally, so their biases cancel, and an id of leverage `h` adds `h²` to the variance instead of `h`.
The coordinator summed those squares, and the comparisons of two new sets were replayed: 144 hours of the fault workload after a window of 3, and 540 smaller hours of generated id models.

| Rule | Fault workload: rejected, of 38 better models | Published, of 52 over 1% worse | Generated: rejected, of 267 under 1% worse | Published, of 273 others |
|---|---|---|---|---|
| The present one | 31 | 1 | 137 | 0 |
| The prediction uses the squares | 18 | 5 | 36 | 14 |
| The same, but at least the measured loss plus a standard deviation | 31 | 1 | 56 | 3 |
| The leave-one-out loss bounds the prediction | 8 | 1 | 81 | 5 |
| The measured loss plus half a standard deviation bounds it | 0 | 7 | 16 | 97 |

Each publishes more worse models, so none was kept. Only the last one would end `drift rejection`, and 56 of the models that it publishes are over 2% worse.
The measured loss of one hour of that workload has an error of 1.4%, and its true changes lie between -2.6% and 2.1%.

**Test.** `test_a_smaller_hour_of_drifting_ids_passes_if_its_model_is_better` in `tests/validation/test_id_information.py`, with an expected failure for a smaller drift.

**Cost.** None.

**Still open.** Nearly all remaining rejections are in the sets that include a fixed `id_l2` or 40 dense features. Every rule that was tried trades them for published worse models.

**Later change.** [This decision](../../decisions/gate-small-hours.md) supersedes what is called open above.
