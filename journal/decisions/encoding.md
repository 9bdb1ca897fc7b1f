# Missing values and categorical columns

Partly superseded by [category types](category-types.md) and [column origins](column-origins.md).

## Problem

None of four public click tables trained without a preprocessing script, which serving then had to repeat. The optimizer
needs one fixed list of features before round 1, and no process sees all the rows.

## Where the vocabulary comes from

| Option | Verdict |
|---|---|
| Feature hashing | Not built. It needs no extra pass, but coefficients lose their names, and every column costs its whole table width |
| A sample, or the first file | Not built. Sites differ, and a column's only null may be in the last row |
| The previous model's vocabulary | Not built. It saves the pass, but is an hour late for new campaigns, and the first retrain needs the pass anyway |
| Workers profile their splits before round 1 | Chosen |

A profile request is an `Allocation` with `profiled_splits`, so hubs and relays deliver and repeat it unchanged. A split is
profiled by the worker that will load it. A profile is a pure function of its split, so there is no ownership to transfer:
idle workers repeat what takes long, and the first profile counts. Workers keep profiles while the file is in the window.

Each split reports exact counts of its 8,192 most frequent categories of a column, and the leader adds them. Merging
truncated summaries in workers or relays would send less, but the result would depend on who had which split. When a column
overflows, categories with one row are dropped, so an identifier column sends nothing.

Measured with `train` on 3 cores of a shared machine: 2 million rows in Parquet, 40 numeric columns (5 with nulls) and 6
text columns of 10 categories, alternated with the same table encoded beforehand.

| Input | Features | Until round 1 is committed (s) | Whole command (s) | Rounds |
|---|---|---|---|---|
| Encoded beforehand | 105 | 1.46, 1.64, 1.15 | 3.8, 4.2, 3.6 | 5 |
| Raw, with both options | 111 | 1.96, 2.98, 2.34 | 5.0, 6.0, 5.2 | 5 |

## Limits

- A full profile of one column is 148 kB, and costs the leader 4.9 ms. Projection: 100 s for each such column at 20,000
  splits, so at that scale workers would have to merge their splits first.
- Features are dense. 200,000 rows that fill all 4,096 features took 117 s, of which 7 s were profiling and loading.
- Splits are cached encoded, so a changed vocabulary loads a window's older snapshots again.

## Names

`COLUMN=VALUE` collides: column `a` with value `b=c` and column `a=b` with value `c`, or the value `other`. Values are
therefore always quoted, and column names when they contain `=` or `"`.

The text `7.0` is the category `7`. That follows from three requirements: a Parquet float equals its CSV text, a Parquet
string equals its CSV text, and an integer column keeps its categories when pandas widens it for a null.

## Wrong guesses

- Matching by name alone is not enough for the gate. It gives a new category the coefficient 0, but the model in service
  scores it with `other`. In the test, the gate saw a log-loss of 0.587 where serving had 0.712. The previous model is now
  converted first. A category that has left the vocabulary is still approximated by `other`.
- A format version was assumed to stop every older reader. `Model.load` of 0.1.0 refuses it, but its `Client` never
  checked the version, and fails only when it scores, for lack of the derived columns. The check is now part of `Model`.
- `SimpleImputer` stores a `numpy.dtype`, which skops does not trust. The export uses `KNNImputer` with one row of zeros.
- One ONNX input for each column was dropped before it was built: a column named `margin` would collide with an output.

## The error without the options

A refused split is read once more, only to list its columns, so valid data pays nothing. `train` then reads all files. A
cluster does not: its retrain fails as soon as the coverage is out of reach, so a file that was not yet read may need
`--missing` too.

On the Open Bandit sample (10,000 rows, 5 text columns) the printed options train 65 features in 13 rounds and 3.0 s.
`predict` agrees with ONNX Runtime, `Model` and the scikit-learn pipeline to a relative 2.5e-15.
