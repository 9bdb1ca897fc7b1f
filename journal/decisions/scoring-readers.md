# Scoring with the readers of training

**Problem.** `predict` read each column of a row group whole through Arrow, so that it needed no compiled kernel. A million dictionary-encoded URLs
in a file of 18 MB then took 1,446 MB.

**Decision.** Scoring uses training's batches and page decoder if the kernels are already compiled, as they are after `pip install`. Compiling takes 20 s,
which is longer than most inputs, so otherwise it reads whole columns as before. Terms are added in the same order, and the output files are byte-identical.
A task with any non-finite sum is read again through Arrow, which alone tells a null from a NaN.

| Change | Input | Before | After |
|---|---|---|---|
| Text in bounded parts | The URLs | 1,446 MB | 228 MB |
| The page decoder for flat numbers | Spark's files, 2.5M x 400, 2 cores, one run | 6.6 CPU s | 3.4 CPU s |
| | The same with nulls in 40 columns | 7.7 CPU s | 4.5 CPU s |

A kept column of few long texts arrives as a small dictionary, and expanding it took the memory again. It is now expanded in slices of 16 MB.

**Not kept.** Reusing the pages of a list column's matrix saved 0.4 of 8.4 CPU seconds. That layout stays at about 8 s, because one thread decompresses
its only column. Decoding the next row group meanwhile would halve that, and double the memory.
