# Scoring large files

## Problem

The obvious script reads the file into a frame and multiplies. On 2M x 400 it needs 14 GB, and a file that does not fit
cannot be scored at all.

## Choice

`predict` decodes a few columns of one row group at a time and adds coefficient times column to the margins in float64.
No matrix is built or transposed. Cells are not checked one by one: a non-finite value makes its row's margin non-finite,
and only then are the columns read again to name it. Groups of 16 columns go to threads, and their sums are added in a
fixed order, so the result does not depend on the thread count.

`python -m benchmarks.predict`, 2M x 400, whole commands, alternately, on 32 heavily oversubscribed cores:

| | Seconds | Peak memory |
|---|---|---|
| pandas | 28.1, 17.1, 18.2 | 14.5 GiB |
| `predict` | 5.7, 6.0, 4.2 | at most 214 MiB |

## Threads gain less than expected

On 1M x 400, on the same busy machine:

| Work | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| Decoding alone | 1.0 s | | 0.2 to 0.3 s |
| Decoding and adding | 2.0 to 2.5 s | 1.5 to 2.2 s | 2.0 to 3.3 s |

Decoding scales, and the NumPy part does not. Tasks of 50 columns or of whole row groups, a separate cast, and a matrix
product over 8 columns all took 1.5 to 2.5 s on 8 threads. The likely cause is that each NumPy call of 30 microseconds
releases the interpreter lock and then waits to be scheduled again; an idle machine was not available to confirm it. The
limit is 4 threads. A compiled kernel that takes many columns in one call should come close to the decoding time. It was
not built, because `predict` is not on a retrain's path.
