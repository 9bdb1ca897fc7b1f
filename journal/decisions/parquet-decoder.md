# A page decoder of our own

**Problem.** Loading is the largest cost of a warm retrain. Two earlier entries ([loading.md](loading.md),
[split-loading.md](split-loading.md)) declined to write a decoder, expecting 30% at best. A profile of 2.5M x 400 float32
in the generator's layout showed more: Snappy took 19% of the user time, Arrow's CRC-32 17%, the interpreter 17%, libc 12%
and Arrow's Parquet readers 6%. Our own kernels had 15%. Spark writes checksums too.

## Design

Numba kernels walk the footer and the page headers, verify the checksum, decompress Snappy, and decode plain, dictionary
and boolean pages of flat numeric columns. One call decodes a batch of columns, across row groups and packed files, into a
buffer that the store kernel reads next. The interpreter does no work for a single column.

The kernel has no error messages. It refuses a chunk with a null, another codec or encoding, or any defect, and Arrow then
reads that column. A column with NaN goes the same way, so encoded models use the kernel for their complete columns.

The CRC needs no carry-less multiplication: a multiple of the polynomial with five terms reduces a page to 2,400 bytes with
vector exclusive ors. The footer is walked by the kernel because pyarrow declares `ColumnChunk` without exception translation.

## Measurements

Two threads on two cores of a shared machine (load average 20 to 36 on 32 cores), recycled pages, one gradient included,
files not in the page cache. The first row is three alternating pairs. The others are three loads in one process each,
minutes apart, so they are rougher. The loss and the content hash were equal in every row.

| Files | Arrow: wall, user CPU (s) | Kernels |
|---|---|---|
| 25 x 100,000 x 400, the generator's layout | 4.5 to 5.1, 6.2 to 7.3 | 2.5 to 2.8, 3.3 to 4.0 |
| 10 such files, pyarrow's defaults | 1.5 to 1.8, 2.0 to 2.6 | 1.3 to 1.4, 1.5 to 1.6 |
| 10, float64 with checksums and 20,000-row pages, imitating Spark | 4.3 to 5.0, 7.1 to 8.5 | 2.7 to 3.0, 4.3 to 4.9 |
| 10, Zstandard, which stays with Arrow | 2.1 to 2.4, 3.4 to 3.9 | 2.6 to 2.8, 3.9 to 4.1 |
| 2,000 x 1,000 x 100, packed and cached | 7.8 to 9.8, 10.5 to 13.3 | 6.4 to 7.0, 7.1 to 7.9 |
| 20 x 100,000 x 100, incompressible, no checksums, cached | 0.5 to 0.7, 0.7 to 0.9 | 0.6 to 0.7, 0.7 to 0.8 |

`dd` read the first row's files in 1.7 to 2.1 s. Of its CPU time, decoding takes 1.3 s, storing 0.7 s and the gradient 0.4 s.
Its system time fell from 1.0 to 1.4 s to 0.3 s. In the same change, spare mappings became chosen by size: the row groups
alternate between 105 and 55 MB, so taking the oldest mapping shrank one and grew the next. The two were not isolated.

On an emulated disk of 250 MiB/s, the first round took 6.3 s (7.3 s into new pages), where reading alone took 6.5 s.

On one thread, a packed small file costs 2.0 ms, and pyarrow reads it in 1.9 ms. With three loading threads it costs
about 4.5 ms of CPU, probably in contention for the GIL. Half of the 2.0 ms is Arrow's parsing of the footer and schema.

## What did not work, or was not tried

- **Zstandard is 10 to 20% slower.** Tasks are now half as large, and each opens a reader, which may be why. Arrow offers
  no way to call its codec from a kernel.
- **Prefetching in the CRC loop** was aimed at one instruction with 8% of the samples. It showed no gain within the noise.
- **Decoding and storing are not fused.** That would save part of the remaining second of interpreter time.
- **A first load still pays for new pages:** 3 to 13 s of system time, depending on the host.
- **Vector columns stay with Arrow.**

## Corrupt files

76,800 chunks in 16 layouts had one or two bytes changed, and were placed before an inaccessible page. None crashed. The
kernel refused 59,427, returned the original values for 597, and for 16,703 returned the same changed values as Arrow. About
70 were accepted although Arrow refused them, mostly for a header field that the kernel does not use, presumably with the
second change in the values. This found two missing checks, now added: the length prefix of boolean runs, and the range of
narrow integers, where a corrupt int8 became -11,010,090.

### A second pass, with row ranges and footers

`benchmarks/corrupt_parquet.py` changes one byte, so that the cause is known, and also decodes only some rows, as a split does.
20 of 7,680 chunks loaded wrong values where Arrow refused them or read others.

- No checksum covers a page header, so a wrong count in a skipped page shifted a split's rows. The kernel now walks every
  header and checks the total, and each decoded page must hold exactly its count. After that: 0 of 76,800.
- A corrupt type in the schema reinterpreted a column (2 of 1,920 footers). It must now equal the chunk's type: 0 of 6,400.
- A smaller row count in a row group silently dropped rows, in Arrow too. The counts must now reach the file's.
- No footer aborted the process, in `_list_chunk_ranges` or in a load. Seven trials timed out. The one that was traced
  came from the fuzzer, which did not clip ranges to the file as `ReadAhead` does. With that, 0 of 1,600 did.

Spark 4.3's files (`benchmarks/spark_output.py`: 6 codecs, both writer versions, every numeric type, nulls, vectors) equal pyarrow's
reading, and the stricter kernel takes as many of their chunks as before.
