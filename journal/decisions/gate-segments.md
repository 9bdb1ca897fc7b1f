# The gate checks each segment's clicks

**Problem.** One country, 18% of the rows, lost its clicks. The overall rate stayed above 0.6 of the accepted one, and the candidate
fitted that hour best, so a model worse than a constant was published.

**Sums.** For a 0/1 feature, the gradient is predicted less actual clicks, and the loader's moments have the rows and the clicks. Workers
now keep those by snapshot, so no row is read again and no round is added. A `segments` column costs one byte a row and four `bincount`s a round.
The predictions omit the corrections for inputs that only the model in service has. That can hide a shortfall for the hour of such a change.

**Rule.** `validation/segments.py`. The options were compared by reasoning, and each case is a test in `tests/validation/test_segments.py`:

| Compare actual clicks with | Healthy case that it rejects | So the baseline keeps |
|---|---|---|
| The prediction alone | A penalized feature, or a column that is no feature, is never calibrated | Actual over fitted clicks |
| The calibrated prediction | A sale in one segment ends | The lowest accepted rate |
| Both | A large new campaign with a low rate, which also lowers every segment that contains it | Only known segments. A new one's shortfall is subtracted from all others |

The bound is Bonferroni's at 1e-6, on roots of Poisson counts, with the served model's click count as a second variance. Counts are click weight over the
largest weight of a click. Kish's size would understate the noise of a segment of a few heavy rows. The price is less power with very uneven weights.

**Wrong guess.** Materiality was first only the 1% of log-loss, which a segment with about 2% of the clicks reaches. That rejected the placements of 3% and 4% that
[had been reported as healthy](../bugs/validation/gate-rejects-hour-with-clickless-placement.md). The shortfall must now also be 5% of the clicks. That entry's case of 12% is
now rejected on purpose, and its test is `test_a_small_hour_with_a_clickless_segment_passes_the_loss_check`.

**Measured.**

| Run | Result |
|---|---|
| `benchmarks.gate_week`: 168 hours of 150,000 to 450,000 rows, 3,000 Zipf campaigns. SciPy fits, and only the checks of segments and default values run | No rejection. The faulty hour 169 is rejected |
| The same with `--cluster --campaigns 100 --rows 40000 --intercept -2 --window 3 --seed 1`, under the whole gate | The same |
| `benchmarks.gate_errors --first-seed 7100 --settings 24 --hours 48` | Every count equals that of release 0.4.0, in 1,397 retrains |
| Three warm hours of 300,000 rows by 400 features, 100 of them flags, in one process under a profiler | The new functions of all three checks take about 0.06 of 6.1 s. The rounds are unchanged, and the stored baseline grows from 3.6 to 12 KB |

**Not measured.** A cluster's week with 3,000 campaigns. The features are dense, so a round of 200,000 rows took about 20 s on 3 cores.

[Faults that a second change excused](gate-combined-faults.md) later changed some of these rules.
