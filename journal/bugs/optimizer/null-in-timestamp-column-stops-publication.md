# A few nulls in a timestamp column remove its slope

**Found by** a model that wrote none of the code, testing hourly retrains with `--missing indicator`. Once 50 of 100,000 Unix times
were null, the column's slope fell from 0.35 to 0.0001 a day, and the gate rejected 10 of 12 hours as 4% worse. If the nulls are
there from the first hour, the model is published without that effect. If no null row is a click, the slope stays, but every null row
gets a margin of minus thousands.

**Cause.** A missing cell becomes 0, which is 1.8e9 from the other cells. The indicator would have to cancel a term of about 7,000, and its
penalty of 25 would exceed the whole loss. The model is the exact optimum of the documented objective.

**Attempt.** I fitted three other objectives with a separate Newton solver, on 100,000 rows with `l2 = 1e-6`. Each cell has the slope and
the log-loss on a million new rows. The last column is the gap of the mean fill's model in the documented objective, after its
conversion to a fill value of 0.

| Column, true slope | Documented | Unpenalized indicator | Mean fill | Gap |
| --- | --- | --- | --- | --- |
| Unix time, 50 nulls, 0.35 | 0.0001, 0.1428 | 0.360, 0.1356 | 0.360, 0.1356 | 190 |
| Unix time, 5% nulls, 0.35 | 0.0001, 0.1428 | 0.357, 0.1359 | 0.357, 0.1359 | 190 |
| Unix time, 5 nulls without a click, 0.35 | 0.360, 0.1431 | 0.360, 0.1356 | 0.360, 0.1356 | 200 |
| Year of birth, 5% nulls, 0.04 | 0.026, 0.1548 | 0.039, 0.1540 | 0.039, 0.1540 | 6e-3 |
| Price of 20 ± 5, 5% nulls, 0.1 | 0.0965, 0.1508 | 0.0966, 0.1508 | 0.0966, 0.1508 | 1.5e-8 |

Both cure the slope. The unpenalized indicator has no finite optimum in the third row. The mean fill has one, and is the same as an
indicator that is penalized about the column's mean, so it is the right cure.

**Why it is not built.** Release 0.3.0 documents that a missing cell becomes 0, that every coefficient but the intercept is penalized in
raw units, and that the model is within 1e-8 of that optimum. The cured model misses that even for the price, by 1.3e-4 with
`l2 = 1e-4`. Curing only distant columns would leave ordinary models alone, but miss it by a factor of 190 in those. So a program that checks the objective would fail
either way, and a retrain id would name two different optima. No model can meet both that promise and this expectation. The cure needs a new
value of `missing`.

**Remedy.** Subtract a constant near the column's values, in training and in serving. With the times less 1.8e9, the documented objective gave
the slopes and losses of the mean fill to three digits.

**Test.** `tests/model/test_distant_fill_value.py` has the expected failure and the remedy.

**Closed** by [column origins](../../decisions/column-origins.md).
