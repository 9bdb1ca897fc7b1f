# A few rows with most impressions can make a published model worse (no fix is possible)

A model that wrote none of the code found it, testing the gate on aggregated rows. Three of 3,000 rows had 100,000 impressions each at an unusual rate, as from bots.
The model was published, and was 2.5% to 2.9% worse on the next hour, which lacked them. Release 0.5.0 rejected it, because it [counted a row as two observations](aggregated-click-rates-are-rejected.md).

**Proof.** The first hour of a large campaign has the same files. If the campaign lasts, the model is better than the one in service, and a rejection repeats every hour until an override.
Only the next hour distinguishes them. Release 0.5.0 also publishes the same impressions as single rows (3 of 3 seeds), and aggregation should not change a verdict.

**Failed attempts.** Workers summed residuals and losses by the rows' curvature, and the gate estimated each bin's leverage `h` from those. The table counts rejections of generated hours in which such rows appear.

| Rule | The rows vanish, and the model is over 2% worse, of 23 | They stay, and it is under 0.5% worse, of 167 |
|---|---|---|
| Before | 7 | 12 |
| A sandwich estimate of the optimism with `h` | 11 | 19 |
| The loss of the rows weighted by `(1 - h)²` bounds the change, as far as the mean `h` has risen | 14 | 19 |
| The same with `(1 - h)⁴` | 18 | 25 |

Each rejects at least one more healthy hour for each harmful one, some with models that were 4% to 9% better. None was kept.

**Test.** `test_a_few_rows_with_most_impressions_give_no_worse_model` in `tests/validation/test_known_misjudgments.py` is an expected failure.
