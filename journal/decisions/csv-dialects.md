# CSV dialects

Partly superseded: an unproven point and paired backslashes [now need an option](csv-ambiguities.md).

## Problem

One decimal separator was chosen for the whole file, so an excluded `3,17` turned another column's `1,520` into 1.52. The
header was the line with the most fields under any delimiter, so a cell `a|b|c|d` won. Loading was also slower than in 0.1.0.

## Libraries

The 23 dialect files of the tests, a clean file, one with tabs and one with lists in its cells, all decoded beforehand:

| | Files read correctly | Right delimiter | Detection on 64 kB (CPU s) | Import (CPU s) |
|---|---|---|---|---|
| `csv.Sniffer` | 18, and one silently wrong | 23 | 0.05 | 0.02 |
| CleverCSV | 23: no titles | 26 | 0.14-0.16 | 0.20-0.27 |
| DuckDB | 23: not empty rows, a padded title, or text after a quote | 24 | 0.01 | 0.16-0.19 |

None passes the same files. CleverCSV could replace the choice of the delimiter, which is about 15 lines, but would double a
small `predict` (0.35 s). DuckDB adds 66 MB, and read 220 MB in 2.5 s of CPU time, where Arrow's parser takes 1.0 s. Most of
our lines check quoting, which is what the libraries get wrong. So the code stays, and Arrow parses and transcodes.

## Rules

A line cannot be the header if it is a row under another delimiter. A tie between delimiters is an error.

Only cells like `1,520` need context, and it comes from their own column: the file's first rows and the span being read.
Between semicolons, a column that has only cells like `1.520` is now refused, although 0.2.0 read it if no other column had a
decimal comma. Guessing would be wrong by a factor of 1,000 in the locales that write such files.

## Speed

The checks ran in the one thread that reads the file. Blocks are now checked and parsed ahead in threads, on the assumption
that each starts with a row; a block that does not is parsed again. Loading 200,000 x 100 on 3 cores of a busy machine,
alternately, six runs each, in seconds:

| | 0.1.0 | 0.2.0 | Now |
|---|---|---|---|
| No quotes | 1.3-1.5 | 1.8-2.4 | 1.3-1.5 |
| A quoted column | 1.4-1.5 | 2.2-2.8 | 1.3-1.6 |
| CPU time, both files | 2.0-2.7 | 3.2-4.6 | 3.6-4.4 |

With 2 threads the quoted file took 1.5 to 1.8 s, for blocks of 2, 4 and 8 MiB alike. The CPU time was not won back.
