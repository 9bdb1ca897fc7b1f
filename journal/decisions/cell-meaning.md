# One meaning for a cell

Partly superseded: new models match categories by their [stored type](category-types.md).

## Problem

Training, `predict`, `Model` and the exports had three sets of rules. pandas reads the hour `07` as 7, a DECIMAL 1.00 is
exported as `1.00`, and a null as `\N`. Each was silently scored as unseen. A null in a column that had none in training was
scored as 0, which for a birth year gave a probability of 3e-39.

`cell_text` now holds the rules, and `terms` turns a model into one term for each input column, for every scorer.

## Categories

| Option | Verdict |
|---|---|
| Convert all numeric text to its value | Not built: it merges the versions 1.1 and 1.10, and the region `NA` with null |
| Warn about unseen categories | Not built: the score stays wrong, and new categories are ordinary |
| Match the spelling first, and then the value | Chosen |

Training merges two spellings of one value only if the column holds no other text and no split has both. A snapshot of CSV
and Parquet files thus gets one feature for `07` and 7. The cost: a rare `1.10` is scored as `1.1`, and the two are merged
if the files are partitioned by that very column.

A category keeps its most frequent spelling as its name, so feature names and `format_version` did not change.
`matches_values` is false in older models, which are scored by their own rule: on the Open Bandit sample, a model of release
0.2.0 gives that release's probabilities to 2e-15.

## A missing cell without an indicator

An indicator for every column would double the features, and refusing the row would stop a server for one null. The model
stores each such column's mean. It is not in the encoding, which is a cache key and would then change every hour. Older
models have no means, so they refuse the row. So does training, if a file that was too late to be profiled has such a cell.

## Exports

ONNX at opset 13 cannot trim or parse text, and skops trusts neither `numpy.asarray` nor `functools.partial`, either of which
would have converted cells to text. So both list spellings. skops cannot store a `Decimal`, and `Decimal("0.10")` does not
equal 0.1, so it was scored as unseen. `numpy.str_` converts the whole frame to one string, and `numpy.void` refuses a
subarray type. But `numpy.bytes_` is trusted and converts each cell, so a column of fractions is now looked up by its
ASCII text, in all 39 scales. The agreement test found that fault, and that ONNX lacked the digits of a
float32 that pandas had widened. It then passed 60 seeds of 10 files each.

## Speed

Scoring built a dense column for every category. It now looks up one coefficient for each cell, and sums a single row without
NumPy. `fill_null` imported pandas, which was half of a small `predict`. `python -m benchmarks.scoring`, 3 cores of a busy
machine, three runs each, one version after the other. The plain model has 40 columns, and the encoded one adds 10 columns
of 200 categories.

| | Plain, 0.2.0 | Plain, now | Encoded, 0.2.0 | Encoded, now |
|---|---|---|---|---|
| `Model`, one dict (ms) | 0.20-0.26 | 0.01-0.07 | 17.6 | 0.02-0.12 |
| `Model`, one pandas row (ms) | 1.3 | 0.8-0.9 | 13-14 | 1.2-1.3 |
| `Model`, 1M pandas rows (s) | 0.10-0.15 | 0.06 | 7.1-9.6 | 0.31-0.40 |
| `predict`, one row (s) | 0.35-0.37 | 0.32-0.43 | 0.82-0.97 | 0.34-0.39 |
| `predict`, 1M rows (s) | 0.52-0.66 | 0.54-0.56 | 5.6-5.7 | 1.0-1.1 |
| `evaluate`, one row (s) | 0.32-0.35 | 0.40-0.47 | 0.76-0.86 | 0.37-0.47 |
| `evaluate`, 1M rows (s) | 0.78-0.91 | 0.51-0.65 | 5.4-6.2 | 1.3-1.5 |
| ONNX export (s) | 1.3-1.6 | 1.3-1.4 | 1.1-1.6 | 1.6-1.8 |
| skops export (s) | 2.7-3.3 | 2.5-2.6 | 3.9-4.9 | 7.0-9.2 |

The exports of numeric categories became slower, and list about six times as many spellings.
