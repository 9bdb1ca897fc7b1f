# Reading tables as other programs write them

## Problem

Release 0.1.0 lost or invented rows with exit status 0. Arrow's CSV parser accepts an unclosed quote, and takes every later
row into that cell. Listings skipped files with unknown names, and kept files that a Delta log had removed. Spark's vector
columns were refused.

## CSV quoting

| Option | Result |
|---|---|
| Arrow with `newlines_in_values=False` | Not built: it would refuse valid values with line breaks |
| Python's strict `csv` module for every row | Not built: it holds the GIL and makes an object for each cell |
| Arrow for regular lines, Python for the rest, with a dialect chosen for each row | Built first. A property test found that one row of a backslash-escaped file can be valid RFC 4180 by accident, and merge with the next |
| The same, with one dialect for a block if any fits | Chosen |

A wrong guess was that strict parsing suffices. `"running shoes` on one line and `55"` on a later one are valid RFC 4180, and
hide the rows between them. No parser can tell that from a value with line breaks, so a value is refused if two of its lines
could be rows.

9,000 random files, whose text column consisted of quotes, backslashes, delimiters and line breaks, gave no wrong row:

| Writer | Correct | Refused |
|---|---|---|
| RFC 4180 | 2,926 | 74 |
| Backslash escapes | 2,957 | 43 |
| Tab-separated, no escaping | 2,614 | 386 |

The check costs time in the one thread that reads the file. Loading 200,000 x 100 on a busy machine, six runs each, in
seconds:

| File, threads | 0.1.0 | Now |
|---|---|---|
| No quotes, 1 | 1.9 to 2.2 | 1.4 to 2.2 |
| No quotes, 4 | 1.0 to 1.2 | 1.4 to 1.8 |
| A quoted column, 1 | 1.5 to 2.2 | 2.3 to 2.4 |
| A quoted column, 4 | 1.0 to 1.2 | 1.8 to 2.0 |

## Files

A file with an unknown suffix belongs to a shard and fails when it is opened. Failing the listing would let one stray file
stop every retrain, whereas an unreadable shard only counts against the coverage. Its format is not detected from its
content, because `a.parquet.bak` would then duplicate rows.

An empty `part-*` CSV file is skipped, since Spark writes empty partitions so. It cannot be told from a file that was
truncated to nothing, which therefore counts as absent.

Tables with a log are refused, not read. Reading needs one library for each format, and deletion vectors and merge-on-read
tables are not lists of whole files.

Of 300 flipped bits in a generated Parquet file with page checksums, 299 gave an error and 1 changed no column mean.

Arrow's cast of a decimal 1 to float64 is exact for every scale except 11. Decimals are now converted through text.

## Vector columns

Each span decodes a vector column once, under a lock. Dense rows are transposed in blocks. If any row is sparse, the span is
converted to compressed columns, and only the requested column is made dense, so memory follows the stored values.

Loading 500,000 x 100 written by PySpark, three runs each, in seconds:

| Vectors | 1 thread | 4 threads | Scalar columns, 1 thread | Scalar columns, 4 threads |
|---|---|---|---|---|
| Dense | 0.8 to 1.5 | 0.6 to 1.1 | 0.6 to 0.7 | 0.3 |
| 62% non-zero, dense and sparse rows | 2.0 to 3.4 | 1.1 to 1.4 | 0.8 to 1.0 | 0.3 |
| 5% non-zero | 0.3 to 0.8 | 0.3 to 0.5 | 0.7 to 0.9 | 0.3 to 0.4 |

In a profile of the second case, Arrow's decoding of the nested column took 47%, and the conversion 39%. One row group's
decoding uses one thread. On that table `train --l2 1e-3` took 3.7 s and MLlib's `fit` without standardization 10.2 s (one
run each, 4 cores), and the coefficients differed by at most 1.1e-5.

## Arrow files are not memory-mapped

A test that rewrites files during a load once ended a worker with SIGBUS: a mapped page of a truncated file cannot be read, and
Python cannot catch that. Local Arrow files are now read like remote ones. `train` on one uncompressed file of 1M x 100 took
3.1 s against 2.5 to 2.7 s, on a busy machine, and unselected columns are now read too.
