# An id model of a much smaller hour can pass although it is worse (open)

A model found it while adding [the gate for ids](../../decisions/id-gate.md). With a twentieth of the rows, a model that was 1.4% worse was published.

**Cause.** The measured loss counts only up to the two models' divergence on the training rows, which lack the ids that the candidate has not seen. It also excuses a third of the ids' optimism.

**Failed attempts.** Each was replayed on [generated id models](smaller-hour-of-drifting-ids-is-rejected.md) with the default `id_l2`.

| Rule | Published, of 459 models over 1% worse | Rejected, of 851 others |
|---|---|---|
| Before | 164 | 18 |
| The limit also includes the optimism | 133 | 24 |

On the first 810 of those hours, with 261 and 549 models:

| Rule | Published | Rejected |
|---|---|---|
| Before | 100 | 12 |
| The measured loss alone | 23 | 53 |
| The same, less a third of the ids' optimism | 91 | 12 |

The last rule is no worse on these hours, but has no protection against overfitting. As a bound with one more standard deviation, it published 55 of 263 worse models, against 25, in the sets with a fixed `id_l2` or dense features.

**Test.** `test_the_expected_loss_of_a_small_hour_includes_its_shrunken_ids` in `tests/validation/test_id_information.py` is an expected failure.
