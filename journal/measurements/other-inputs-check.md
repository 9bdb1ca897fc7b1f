# Other inputs of each kind

**Problem.** The fixes for stale files, unfit hours, spellings, convergence and memory were each made against one failing
input. After they were merged, a model that wrote none of them tried other inputs of the same kinds.

## Memory

Peak resident size in MB, of one worker with 8 threads and a limit of 400 MB, in the first round. One run each, with no cgroup cap.

| Input | Before | After | Cause |
|---|---|---|---|
| CSV with `--missing` | 2,284 | 588 | Every thread profiled a file outside the limit. Profiles now share the parsers' quarter |
| Sparse vectors with `--missing` | 643 | 500 | The same |
| A categorical column of a million ids | 1,546 | 776 | Also a Python object for each distinct value. Both runs were ended after 80 s |
| 150 categories, a million rows in a row group | 838 | 862 | Decoding was counted at 8 bytes for a row, and now at 136. Under 1,500 MB, that took the peak from 1,972 to 1,795 |
| 12 million rows in a row group | 959 | | Not fixed. Under 1,500 MB it was 1,493 |
| An Arrow file of one 200 MB batch | 931 | | Not fixed. Under 1,500 MB it was 1,635 |

The last three have a row group above a third of the limit, of which Arrow decodes whole columns. They were fixed
later: see [large row groups](../bugs/workers/large-row-group-exceeds-memory-limit.md). [Columns of ids](../bugs/readers/categorical-column-of-ids-never-finishes.md) are still slow.

## Units

Columns of one or two values were exempt from the check of units. So one hour of four with a flag times 255 took its
coefficient from 0.81 to 0.00, and an hour with -99,999 in every row took another from 1.00 to 0.00.

A column of 0 and one other value now keeps its peak and its deviation. A constant has only a lower bound on its peak, so
two constants are never compared. My first version required a factor of 2,000 for a constant, and missed -999. With 200, a
counter that was a flag in its first hour would be rejected 200 hours later, so an accepted constant raises an existing upper bound.

A column times 10 still passes, and took its coefficient from 0.98 to 0.12. Its moments cannot tell it from a discount
during a sale. The loss of the model in service could, but a model that extrapolates badly would then have every healthy
hour rejected. I did not build that.

## Rounding errors under `standardize`

`0.7 * k / k` in float32 got a coefficient of -1e6. Its deviation is above 1e-10 of its mean, and raising that limit would
remove real float64 columns. So the wider limit applies only if the bounds are float32 values and not both integers.

## A refused key

The worker logged its error, but its peers read its splits, which erased the failures, and the status said "no problems".
Having made progress is no evidence of health, because a worker in a window answers from its cache. A worker now counts as
failed if it failed a split that was read afterwards, and has read no byte in that retrain.
