# A missing number is replaced by its column's origin

## Problem

A missing cell became 0 and its indicator was penalized, so [0.1% of nulls removed the slope of a Unix time](../bugs/optimizer/null-in-timestamp-column-stops-publication.md):
0.0003 a day instead of 0.35, and a log-loss 6.8% higher.

## Options

Only the last two were built. The others were rejected by argument.

| Option | Assessment |
|---|---|
| Unpenalized indicator | No finite optimum if no missing row is a click. `standardize` still sees the variance of the zeros |
| Fill with 0, and penalize `b - a * origin` | Cached rows never change. But the penalty is not diagonal, so the lasso solver, the bound and the replay formula all change, and the two columns remain nearly collinear in float32 |
| Fill with the mean | Independent of the splits. One cell of 1e12 among 100,000 prices moves it to 1e7, which causes the same bug in a column that had none |
| Fill with the minimum | Exact and independent of the splits. One time of 0 restores the bug |
| Fill with the median of the splits' medians | It cured the slope, but depended on the splits. All 6 cases of `test_model_does_not_depend_on_files_row_groups_or_workers` failed, one with a coefficient of 0.972 instead of 0.912. I had guessed that the effect was negligible |
| Fill with the median of a mergeable sketch | Chosen |

The profile round already decodes the numeric columns. A split now reports, for each, the four lowest and the four highest distinct
values with their counts, and the count, mean and variance of the other cells. Merging these loses nothing. The estimate is the exact median
of a column with few values or mostly zeros, and about the mean without the sentinels otherwise. It is rounded like the cells, to an
integer or a float32, so that the tiles need no further rounding errors.

A sketch took 11 ns a cell for float64 and 22 ns for float32, in one run on a busy machine, and the profile no longer stops reading a column at its
first missing cell. Merging 2,000 splits of 400 columns took 0.5 s. The effect on a whole retrain was not measured.

The encoding is part of the key of cached rows, so a retrain keeps the published model's origin while it is within two widths of the
range between the outer quantiles. That also keeps the fill value 0 of a model of release 0.4.0 for a column near 0.

The model's indicator coefficient is `b + a * origin`. Every reader and export therefore scores it unchanged, and the model's format version
stays. The audit applies the same conversion to the replayed point and compares bits. Without an origin the conversion adds 0.

## Result

With 100,000 rows and 0.1% of nulls, the slope is 0.3507 and the log-loss on new rows is 0.33391, both with and without 1.8e9 added.
`tests/model/test_origins.py` replaces `test_distant_fill_value.py`. It compares margins under random constants up to 1e12, with `l2`, `l1` and
`standardize`, and checks the gap of a warm window with an independent solver.

The first version missed that the loader fills a column that a file lacks on a path of its own, with 0.

## Limits

- A column that drifts leaves its origin behind. By calculation, the event time in a window of W hours causes one reload every 1.7 W hours.
  Replacing the fill values in cached tiles would avoid that, but also needs new moments, hashes and rounding errors for each chunk.
- The origin depends on the previous model, so two retrains of the same files can have different objectives. Each model states its own.
- More than four distinct extreme values on one side move this estimate as they move a mean, so [order statistics check it](../bugs/optimizer/distinct-outliers-move-the-origin.md).
