# Small hours of click rates and of ids

In a small hour, overfitting and drift both make the candidate fit its own rows better than the model in service. Every rule below therefore trades one error for the other.

## Truncated hours of click rates

**Problem.** [A ninth of the rows](../bugs/validation/ninth-of-click-rates-passes.md) published a model that was up to 7% worse. `benchmarks.gate_click_rates` showed that this was common:
over half of the models that were more than 5% worse passed.

**Why the earlier attempts failed.** They inflated the optimism by `1 / (1 - h)` for all parameters, where `h` is the parameters over the rows. That factor holds for new rows
with new feature values. The rows of a table of categories recur, so it rejected healthy tables. And they took the dispersion from as few as 11 residuals, although the model in service has measured it on hundreds.

Each row adds to the one above. The hours are those of `--hours 20`, seeds 0 to 99.

| Rule | Rejected, of 1,414 up to 1% worse | Published, of 324 that are 1 to 5% worse | Of 262 over 5% |
|---|---|---|---|
| Before | 138 | 236 | 146 |
| Copies multiply the dispersion, and are no degrees of freedom | 141 | 208 | 126 |
| The inflation, for the continuous features only | 166 | 141 | 36 |
| The dispersion of the model in service, up to 2 standard deviations above the measured one | 210 | 63 | 1 |
| **No rule for a 10-fold fall of the rows** | 193 | 66 | 1 |
| The same with 1 standard deviation | 173 | 95 | 9 |

One standard deviation failed two of the existing tests of harmful hours. Measuring the excess without the gain, which doubles the inflation, rejected 30 more harmless hours.

| `--first-seed 1000 --hours 20`, not used to choose | Rejected, of 1,570 | Published, of 245 | Of 185 |
|---|---|---|---|
| Before | 164 | 177 | 111 |
| After | 219 | 61 | 0 |

Most of the added rejections are of hours with drift, dispersion and few rows at once. Tables lose a fifth of their harmless smaller hours before and after, because a residual that recurs in every hour looks like noise.

## Smaller hours of ids

**Problem.** `make faults FAULT_OPTIONS="--models --ids"` failed because [a better model was rejected](../bugs/validation/smaller-hour-of-drifting-ids-is-rejected.md). On that workload,
71 of 76 models of a new hour after a window of 3 were better, and the gate rejected 41 of them. The volumes predict 2.2% where the true increase without drift is 1.1%.

**Rule.** The measured loss with a third fewer id parameters, plus one standard deviation, may lower the expected loss by up to 3%.
The comparisons of cluster retrains were replayed. The generated models have 1 to 6 fields, a fixed or default `id_l2`, and up to 20 times fewer rows. The limit was chosen on about the first 40% of both sets.

| | Before | After |
|---|---|---|
| Fault workload: rejected, of 71 better models | 41 | 3 |
| Published, of 51 over 1% worse | 0 | 0 |
| Generated: rejected, of 82 better models | 14 | 2 |
| Rejected, of 154 up to 1% worse | 26 | 6 |
| Published, of 71 that are 1 to 2% worse | 22 | 41 |
| Published, of 232 over 2% worse | 2, the worst by 2.1% | 10, the worst by 3.1% |

A limit of 2% left the rejections whose prediction exceeded 3%. No limit published a model that was 3.9% worse. Applying the rule only above 0.3 of the volume
gave about half of both the gain and the cost on the generated models, and that threshold would be fitted to the fault workload.
The trade was taken because a rejection repeats every hour until an override, whereas the next full hour replaces a slightly worse model.

Two clusters of the long run with `--models --ids`, one with shards and one with a pool, then passed with 199 faults and 1,438 versions.

**What stands in the way of no rejection at all.** The measured change of one hour of that workload has an error of 1.0%, on 120 hours, and the limit is 1%. A threshold on it that rejects no better model
must be 3%, so with that error it would pass most models that are 1 to 2% worse. One of the 3 remaining rejections had a standard deviation of 2.3%. The other two came from another check, and were not examined.
