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

With AVX2 (`NUMBA_CPU_NAME=haswell`, on the same processor), the Spark columns are stored in 0.63 to 0.65 s against 1.55 to 1.87 s. Their gradient is
**slower** than in 0.5.1, 0.26 to 0.28 s against 0.19 to 0.23 s, because it is all conversions. Four passes lose about 0.25 s, and the store gains 1.1 s.
Float64 cells are the next step there.

### Against the release's cells

30,000 generated columns with sentinels, offsets, extreme scales and zero weights were stored by 0.5.1 and by the new kernel, with both vector widths.
All hashes and all refusals were equal. The comparison found one regression: float32 values above 2^24 were shifted by their origin, as doubles are, and so got
rounding errors. Now a column whose values are all exact in float32 is not shifted by its origin, whatever its type. A column with cells that underflow or are
clipped takes a slot for rounding errors, even if they are all 0.

## The worker

A real worker on two cores with a limit of 6.4 GB, on Spark's 2.5M x 400. The rows are cumulative. Other processes shared the cores, so CPU seconds are the steadier figure.

| Change | Warm hour, s | CPU, s |
|---|---|---|
| Release 0.5.1 | 7.4 to 8.6 | 9.3 to 10.2 |
| Narrow cells, with errors stored in place | 4.7 to 5.3 | 6.6 to 7.3 |
| One decoder call for many columns, and sampled statistics for up to 2^18 rows at once | 2.7 to 4.1 | 4.0 to 5.0 |
| Evicted mappings are reused | 2.8 to 3.9; up to 5.2 at a load average of 135 | 4.1 to 5.1; page faults fell from 0.18 to 0.02 |

The last comparison, `benchmarks.warm_worker` with three alternating clusters of two warm hours at a load average of 107, gave 3.8 to 5.1 s (median 4.4) against
7.4 to 8.6 s (7.9), with a limit of 1.53 s and gaps of 3e-11. That is 2.9 times the limit, where the target is 2.5. Its CPU time was 4.6 to 5.1 s, so the worker had
little more than one of its two cores. The quieter runs above are 1.8 to 2.6 times the limit. The generator's float32 files (1M x 400) took 3.0 to 3.8 s against 3.0 to 4.2 s.

| Memory limit | 0.5.1: warm hour; peak RSS | Now |
|---|---|---|
| 4 GB | 36 and 38 s, with summaries; 4.5 GB | 4.0 and 4.3 s, with every row; 3.9 GB |
| 2 GB, with summaries | 42 and 44 s; 2.1 GB | 20 and 23 s; 2.4 GB |

- **Sampled statistics.** The gate's sums take hundreds of small NumPy calls for each slice of 32,768 rows. Slices of 262,144 rows showed the bound: 0.45 s of a warm hour,
  and 0.8 CPU seconds. But a small data set would then have too few slices for its threads. So kernels still run on slices, and the statistics on sections of up to eight.
- **Page faults in warm hours.** A pool worker's headroom consists of 32 MiB mappings. They satisfied the search for a spare mapping, so no old chunk was evicted, and most of each
  new chunk was faulted in. Small mappings now do not count, and are released first. Moving pages between mappings with `mremap` would lose none, but could exhaust `vm.max_map_count`.
- **Page faults in a new worker** remain, in proportion to its rows: 3.5 GB of peak RSS in place of 5.6. A bare first touch took 0.04 to 1.5 s for each GiB on this host,
  probably in the hypervisor. Only touching the pages before the first retrain would hide it. A worker does not know its share by then, and its default limit is 80% of the machine, so it does not.
- **No gain:** four times as many queued slices, and slices of 65,536 rows, were within the noise. The pipeline's own Python takes about 0.1 s of a warm hour.

What remains of 4.3 CPU seconds: decoding and storing 1.1, the gradient 0.9, the Hessian 0.8, the interpreter and NumPy 1.0, and reading 0.3.
