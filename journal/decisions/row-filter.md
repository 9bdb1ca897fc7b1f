# The row filter

Models for a country or for conversions use some rows of the same files, and should share one read.

## Decisions

- sqlglot parses the condition into a frozen tree. Its import takes 0.12 s, so it happens only with a filter.
- A predicate returns bounds on its truth value. An unread column and an invalid cell both give "any", so one evaluator
  decides whether a partition can match, and whether an invalid cell matters.
- Only the invalid cells of unselected rows are replaced. Masking all of them, or filling them from a selected row, was
  considered and not built: the tiles and their hashes would depend on the filter or on the division into chunks.
- The holdout and the bucket sample keep the row's index in its file. Its rank among the selected rows would reproduce a
  filtered copy exactly, but a split cannot know that rank without reading the rows before it.

## Measurements

`python -m benchmarks.row_filter --repeats 1`: 2 million rows, 40 features, two shared cores, one run each. Every gap was
below 1e-8. Each cell has the filter, then a copy of only the selected rows.

| Selected | In memory, shuffled | In memory, sorted | 2 workers of 50 MB, shuffled |
|---|---|---|---|
| 0.1% | 2.01 s, 9 rounds; 1.03 s, 10 | 1.64 s, 6; 0.98 s, 9 | 5.27 s, 20; 1.34 s, 8 |
| 1% | 1.70 s, 6; 1.01 s, 6 | 1.75 s, 6; 1.00 s, 6 | 4.42 s, 11; 1.32 s, 6 |
| 25% | 1.77 s, 6; 1.16 s, 6 | 1.84 s, 6; 1.19 s, 6 | 3.22 s, 5; 1.71 s, 3 |

Beyond memory, the filtered runs ended with the exact check instead of the sampled one. The probable cause, not yet tested,
is that `SummarizedRows` applies its share to the selected rows, although the budget follows from all rows.
