# The scoring round took most of a wide retrain

**Found by** a model that wrote none of the code, testing the fix for [a reader's rounding](timestamp-pair-no-convergence.md).

**Symptom.** With 400,000 rows, 400 features and one column of epoch seconds, the scoring round took 39 to 64 s. The other rounds took 2 s.

**Cause.** The worst-case bound asked for the round from terms of about 1e5. Every row was then scored in 32 orders, by short NumPy calls
on several threads.

**Fix.** The bound now uses half a unit in the last place of the largest possible partial sum, which is about a third as large. Where the
round is still needed, the workers score a sample of the rows, drawn in proportion to their weighted loss, and report its variance. One
thread of a worker measures at a time.

| Largest term, on 400,000 x 401 with one worker | Scoring round | Whole retrain |
|---|---|---|
| 1.5e5, the reported case | None | 1.9 s |
| 1.5e6 and 1.5e7 | 1.6 s | 3.6 s |
| 1.5e8 | 2.2 s | 4.2 s |

**Tests.** `test_epoch_seconds_among_many_columns_need_no_scoring_round` and `test_the_scoring_round_samples_the_rows`.

**Cost.** The bound gains 4 deviations of the sampling error. The sample is shared among the workers, but has no upper limit: it grows with
the square of the terms, and is every row if a margin's error can exceed 1e-3. The time for such terms was not measured.

**Rejected.** The tighter bound alone: a threefold larger effect of the timestamp would need the full round again.
