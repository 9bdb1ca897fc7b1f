# Shuffled ids passed in a first window (partly open)

A model found it while adding [the check of shuffled ids](../../decisions/id-gate.md). An hour whose ads belonged to other rows stayed in a model's first window.

**Cause.** The check needed a model in service to contradict. The candidate cannot take its place, because it fits renumbered ids no better than shuffled ones.

**Fix.** Workers also sum the products of the residuals of sampled rows that have the same id, without any id's term. That estimates the variance of a field's effects
in one snapshot, whatever the ids' numbers are. A snapshot of a first window is unfit if, against at least half of the others, that variance is certainly below a
quarter, the labels' [slope on its term](ended-campaign-rejects-first-window.md) is certainly below 1/2, and the field has lost three quarters of its gain and 1% of the log-loss.

**Measured** on a cluster, with 30 generated settings of 1 to 4 fields and windows of 2 to 4. Many of the shuffled fields were worth under 1%.

| First windows | Before | Now |
|---|---|---|
| The shuffled hour was found | 1 | 7 |
| A model over 1% worse was published | 7 | 4 |
| A healthy hour was unfit, or one with renumbered ids | 0 | 0 |

**Tests.** `test_a_first_window_finds_shuffled_ids_but_not_renumbered_ones` in `tests/validation/test_id_information.py`, and `test_first_window_skips_an_hour_with_shuffled_ids`
in `tests/ids/test_known_issues.py`.

**Cost.** 24 bytes for each field and judged snapshot in a response, and a sort of each field's sample in the rounds that can converge, whose time was not measured. Earlier workers send no such sums, which only weakens the evidence.

**Limit.** A single first snapshot with shuffled ids has the rows of a healthy one whose ids have no effect. Pairs are sought within a slice of rows, so ids that rarely repeat show nothing. The candidate also overfits those, which hides the fall of the slope.
