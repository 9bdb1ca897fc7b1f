# Scoring short, wide frames

A column cost about 3.5 µs of Python and NumPy calls, whatever its length. Medians in ms of `python -m benchmarks.frame_scoring`, 200 x 400, one
run each on a shared machine:

| Design | One block | Fragmented | Nullable | Arrow | 20 categoricals | 20 text columns |
|---|---|---|---|---|---|---|
| A multiplication and an addition for each column | 1.38 | 1.56 | 16.7 | 5.57 | 6.34 | 5.44 |
| Column views stacked into one matrix; no Series; a dict of category offsets | 0.55 | 0.78 | 1.51 | 2.26 | 1.34 | 1.99 |
| Copying by block, and replacing NaN with `fmax` and `fmin` (chosen) | 0.35 | 0.69 | 1.56 | 2.49 | 1.08 | 1.36 |

A BLAS product would make a row's last bits depend on its batch, so the terms are still added in order. Stacking stops at 500 rows, where
one block took 1.4 ms against 1.2 ms. Finding NaN with `flatnonzero` took 0.17 ms at 10% missing cells. Text costs a Python string for each cell,
and an Arrow column several wrapper objects.

For id models, packing lists with `struct.pack` instead of NumPy gained nothing (1.13 against 1.03 ms), and was removed. The kernels take 0.3 ms.
