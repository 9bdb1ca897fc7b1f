# A categorical column of ids exceeded the memory limit, and was not refused (partly open)

**Found by** a model that wrote none of the code, trying other inputs for the memory fixes.

**Symptom.** `train` with `--categorical` on 2 million rows of a million ids, under a limit of 400 MB, had not finished after 60 s.
With 100,000 rows of 20,000 ids it finished after 101 s, and the worker peaked at 3,351 MB.

**Cause.** Ids that occur five times fill all 4,096 features, as documented. The limit did not count the optimizer's matrices, of which
each then takes 134 MB. An earlier measurement missed that, because it ended before the first Hessian. Numeric features did the same:

| Features | Limit | Peak, 2 threads | Matrices' worth beyond rows and libraries |
|---|---|---|---|
| 1,000 | 400 MB | 928 MB | 45 |
| 2,000 | 400 MB | 1,789 MB | 38 |
| 2,000, two of them collinear | 200 MB | 2,085 MB | 53 |
| 4,096 | 400 MB | 3,351 MB | 21 |

**Fix.** A worker keeps 52 matrices, and two for each thread, free of rows, up to 3/4 of its limit. 115 MB of them count as overhead. If
even 20 matrices cannot fit, it refuses its splits before it reads them. The error names the column with the most categories and the
required limit, and a worker with that limit takes them over. With enough memory, a column of ids trains as before, and as slowly.

**Result**, one run each: the 4,096 features are refused after 1 s at 193 MB, and 1,000 features peak at 748 MB. 2,000 features under 2,400 MB,
with 75 row groups in one file, peak at 2,892 MB, which is still 92 MB above the bound.

**Tests.** `tests/readers/test_matrix_memory.py`, and the recurring ids of `tests/model/test_identifier_columns.py`.

**Cost.** With more than about 450 features, fewer rows stay in memory. A model of over 1,200 features that exceeded a small limit is now refused.

**Failed attempts.** A column was refused if it got over 256 features that took over 4 GiB and covered under a quarter of its cells.
That [refused healthy columns](long-tail-category-is-refused.md), so it was undone. A fixed threshold for glibc's `mmap` left 29 matrices' worth
at 2,000 features, so the heap explains only a part of the range.

The upper estimate, clipped to 3/4 of the limit, was added to the limit that a file's batches require. A model that wrote none of the code, comparing
releases, found a Feather file with 2,000 features refused under 2 GB, although it had trained with a peak of 1,090 MB. The limit that the error named was
refused too, because the clipped term grew with it. Batches and matrices are now checked separately, and an error names a limit that suffices for both
and for all files of the split. The same model found `lbfgs` refused for 2,000 features under 400 MB, where it peaks at 494 MB. The estimates were measured with
local Newton steps, so they now apply only to methods that take those.

**Still open.** Between the two estimates, the worker accepts the model and can exceed its limit, which an expected failure shows. Refusing by
the upper one would refuse models that fit. [Later work](../workers/freed-matrices-exceed-memory-limit.md) has narrowed that range. The estimates were measured with one site, and each further site adds a matrix.
