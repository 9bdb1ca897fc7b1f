# Cells of 1, 2 and 4 bytes

## Problem

Files that Spark writes have `long` and `double` columns, most of which hold flags and small counts. Release 0.5.1 stored every cell as
float32, and the rounding errors of 64-bit columns in a second set of tiles. For an hour of 2.5M x 400 (160 flags, 120 counts, 120 fractions):

- The rows took 5.2 GB, and each gradient pass read all of it.
- The store kernel took three to five loops over each 64-bit column, at 18 times its limit.
- Rounding errors went to temporary buffers and were copied when the chunk was complete: 55,000 page faults in every warm hour.
- A load reserved 4,800 bytes for each row, so memory counted as full long before it was.

## Decision

`store_column` chooses each column's cell type from its values, and allocates its memory at that moment.

- **A narrow cell is a lossless encoding of the float32 cell of 0.5.1.** The shift, the unit and the hash are computed as before, so no bound on
  precision had to be derived again, and stored digests are unchanged. A year or a constant is shifted first, and then takes one byte.
- **No hints.** A slot is 4 bytes of each row, and holds one float32 column, two of int16 or four of uint8. Slots are handed out in order, under
  a spin lock. The mapping is divided into panels of up to 16 KiB for each tile, so the stride does not depend on the final slot count. The mapping starts
  as address space for the worst case, and is cut to the used panels. CSV, Arrow, vectors and the estimator's arrays get the same cells as Parquet.
- **Rounding errors are further float32 slots** of the same mapping, written in the same loop as their cells.
- **Results do not depend on the threads.** Addresses do, so the gradient reads columns in the order of a table (`ColumnGroups`), by type and index.
  A view for another model is another table, which replaced the mask of used column groups.
- **The type is a run-time value.** Intrinsics branch on it in LLVM's IR. The gradient has a loop for each type. The other kernels call `read_run`, which
  widens a narrow run into 1 KiB of stack. A further type, such as a code into a table, needs a case in `emit_cell_load`, `emit_cell_store` and `Tiles.read_column`.
- **Reservations follow the last 32 chunks** (`SlotHistory`), but only while memory is scarce. The builder enforces the prediction. A chunk that exceeds it
  restarts its load, once for each split, with the bound that the column types give.

| Option | Why not |
|---|---|
| Widths from footer statistics or dictionaries, with interleaved tiles | A wrong hint needs a second layout and a copy. Statistics do not show that doubles are integers, and CSV has none |
| One array of tiles for each type | Their strides need the number of columns of each type in advance |
| Plain column-major storage, which is one slot in each panel | As fast at 400 features, but a tile would be read in pieces of 192 to 1,024 bytes. See the panel sizes below |
| Float64 cells in place of a float32 value and its error | Not built. It would save a third of the gradient's instructions, but the Hessian would read twice the bytes of those columns |
| A Numba specialization for each of six value types | Not built. Two specializations of the old kernel took 4.3 s to compile, and the one with run-time branches takes 2.2 s |

## Measurements

A KVM guest on an AMD Zen 5 whose other cores were busy (load average 70 to 100), so differences below 15% mean nothing.

CPU seconds for 1e9 cells on one core, the best of 5 to 15 runs on blocks of 68M cells. "Spark" has 160 flags, 80 counts of 1 byte, 40 of 2 bytes and 120 doubles.

| | Spark, 0.5.1 | Now | 400 of float32, 0.5.1 | Now | 100 of float32, 0.5.1 | Now |
|---|---|---|---|---|---|---|
| GB | 5.3 | 3.3 | 4.1 | 4.1 | 4.0 | 4.0 |
| Store | 0.9 to 1.3 | 0.30 to 0.34 | 0.27 to 0.35 | 0.25 to 0.35 | 0.34 to 0.41 | 0.33 to 0.44 |
| Gradient at one point | 0.22 to 0.24 | 0.19 to 0.22 | 0.16 to 0.18 | 0.18 to 0.19 | 0.16 to 0.19 | 0.20 to 0.23 |

The narrow gradient is bound by its conversions to float64: from L2 it takes 0.13 to 0.18 s. So it gains far less than its bytes suggest.

| Change | Before | After |
|---|---|---|
| Extremes in the values' own type, and copying values that already are their cells | Store: Spark 0.49, float32 0.44 | 0.30, 0.30 |
| Prefetching runs in the order of their addresses, not those being read | Gradient, 100 features: 0.285 | 0.238 |
| Panels of 13 KiB in place of 4 KiB | The same: 0.235 to 0.267 | 0.196 to 0.227 |
| Prefetching the next tile's run in `summarize_columns` | Spark: 0.64 | 0.30 to 0.40; 0.5.1 had 0.30 |
| Prefetching the next column's cell in `copy_rows` | Every 50th row: 0.23 | 0.09; 0.5.1 had 0.10 |

These gained nothing: prefetching into L2 only, prefetching one run at a time, tiles of 64 or 400 KiB, and widening integers to 64 bits before their conversion,
which LLVM undoes. The first guess, that the panel size does not matter, came from a run at 400 features only.
