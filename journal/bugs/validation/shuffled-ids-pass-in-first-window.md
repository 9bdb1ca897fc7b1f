# Shuffled ids passed in a first window (open)

A model found it while adding [the check of shuffled ids](../../decisions/id-gate.md). An hour whose ads belonged to other rows stayed in a model's first window.

**Cause.** The check needed a model in service to contradict. The candidate cannot take its place, because it fits renumbered ids no better than shuffled ones.

**Failed attempt.** Workers also summed the products of the residuals of sampled rows that had the same id, without any id's term. That estimates the variance of a field's effects
in one snapshot, whatever the ids' numbers are. A snapshot of a first window was unfit if, against at least half of the others, that variance was certainly below a
quarter, the labels' [slope on its term](ended-campaign-rejects-first-window.md) was certainly below 1/2, and the field had lost three quarters of its gain and 1% of the log-loss.

**Measured** on a cluster, with 30 generated settings of 1 to 4 fields and windows of 2 to 4. Many of the shuffled fields were worth under 1%.

| First windows | Without | With the attempt |
|---|---|---|
| The shuffled hour was found | 1 | 7 |
| A model over 1% worse was published | 7 | 4 |
| A healthy hour was unfit, or one with renumbered ids | 0 | 0 |

**Why it was reverted.** It rejected healthy hours in both retests. In the second, a model that wrote none of the code gave 20 of 200 ads a large effect in the older hour only. The newer hour was rejected,
so no model was in service. With two such hours and a window of 3, two retrains were. Effects that have ended look like shuffled ids.

**Tests.** The two tests of a first window in `tests/ids/test_known_issues.py` are expected failures. `test_hour_after_a_promotion_of_some_ads_is_published` in
`tests/validation/test_known_misjudgments.py` fails with the attempt for a first window. After a published promotion it fails either way, and is an expected failure.

**Limit.** A single first snapshot with shuffled ids has the rows of a healthy one whose ids have no effect. The attempt sought pairs within a slice of rows, so ids that rarely repeat showed nothing. The candidate also overfits those, which hides the fall of the slope.
