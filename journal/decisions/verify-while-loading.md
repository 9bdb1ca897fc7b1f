# Verifying while loading

## Problem

A copy was [hashed before it was allocated](copies.md), and a file with a manifest before it was loaded. With two copies the workers read a snapshot 3.1 times,
and each reader of a divided file hashed all of it. None of those reads was reported.

## Decision

- **Every buffer is hashed where it is read.** `DataFile.observer` receives the buffers of local, direct and remote reads. It counts them, and hashes
  pages of 16 KiB in any order. Partly read pages are kept until their rest arrives. Two reads of a page that differ fail the load.
- **A load ends with the comparison.** It reads what is missing of the blocks that it touched. A split has no summary before that, so no part covers it.
- **Blocks follow row groups.** A split then needs no neighbour's bytes beyond one page. The fingerprint is the hash of all page hashes, so it does not depend on the blocks.
- **Only fingerprints are stored.** Block lists stay in the manifest and the leader's memory, and an allocation has the regions of its new splits.
- **A second copy is verified at its first load,** if the manifest or the root is the authority. Checking it while idle would double the reads.
- **A mismatch or a decoding error hashes the whole file.** That tells a stale copy from invalid data and from one wrong read. The leader then rejects the copy as before.
- **A preload keeps its page hashes** until a fingerprint is expected. A designated worker registers from them.
- **An inventory's columns** are verified by the footer's block, because no load covers them.

## Options

One file of 400 float32 columns, in row groups of 32,768 rows. The shares of the file that are requested, and a projection for 3 TB:

| Block | 40 adjacent columns | Every tenth column | Block lists | For one split |
|---|---|---|---|---|
| 256 KiB | 0.11 | 0.20 | 185 MB | 3,263 bytes |
| 1 MiB | 0.14 | 0.91 | 48 MB | 863 bytes |
| **4 MiB** | 0.23 | 1.00 | 13 MB | 255 bytes |
| 16 MiB | 0.75 | 1.00 | 5 MB | 111 bytes |

The leader holds a list for each snapshot of a window, so 4 MiB was chosen, and scattered columns read whole row groups. Not built:

| Option | Why not |
|---|---|
| Blocks at fixed offsets | A split of 13 MB would read 4 MiB of its neighbours, and more for the footer |
| Verify a block before decoding it | Columns are decoded in the order of their names, so a whole row group would be buffered |
| A file of hashes beside each data file | Workers' disks often receive only the data files |

## Measurements

96 files of Zipf sizes, 1 million rows of 100 features (403 MB). A replica and six workers shared three cores of a machine with a load average of 20 to 35.
Seconds of five warm retrains (three on the store), with the versions alternating, and the workers' reads:

| Storage | 3a04804, sampled hashes | Before | Now |
|---|---|---|---|
| Shared, no verification | 0.68 to 0.96, 1.02 | 0.96 to 1.28, 1.06 | 0.86 to 1.20, 1.01 |
| Two copies, manifest | 0.80 to 0.99, 1.68 | 1.04 to 1.33, 3.09 | 1.01 to 1.18, 1.01 |
| Two copies, no manifest | 0.63 to 0.78, 1.68 | 1.76 to 2.21, 3.06 | 1.16 to 1.51, 1.01 |
| Store at 20 MB/s a worker, manifest | 5.51 to 5.54 | 12.60 to 12.66, in an earlier series | 4.43 to 4.63, 1.07 to 1.10 |

- Without a manifest, the leader also reads the root once, before and now. A comparison of two files needs both. That row is from an earlier series; three later runs took 1.35 to 2.32 s, against 0.85 to 1.03 for 3a04804.
- **From the page cache it is still slower than 3a04804,** by about as much as shared storage without any verification. Rounds 2 and 3, which read nothing, take 0.38 s instead of 0.24.
- The store without a manifest took 1.07 to 1.09 reads too. In other series, single retrains with copies took up to 1.11.
  A root with only manifests took 1.04 to 1.14: there, a pool preloads some splits twice.
- An independent gap of each series' last model was at most 1.1e-9.

## Wrong guesses

- **Hashing is free.** XXH3 does 20 GB/s on pages in the cache, but hashing and comparing take 0.1 CPU s for 403 MB, mostly in the interpreter's work for each read.
- **A Python file under Arrow costs nothing.** It slowed every load by a tenth. The page decoder and the footer now call `preadv` directly.
- **The leader's poll is prompt.** Its interval was 20 times its own duration, which the hashing threads can stretch. The last hash now wakes it.
- **Hashing was the whole regression.** Loads had also become slower, because measuring page sizes opened each footer twice. One scan of the chunk sizes now precedes that.
- **A remote footer's excess can always be dropped.** A whole file then downloads it again: 1.13 to 1.17 reads.

## Limits

[The manual](../../docs/manifests.md#file-hashes) lists what still takes another read. A repeated read of a streamed split is compared with its verified chunks' content hashes.

## Tests

`tests/nodes/worker/test_single_read.py` and `tests/readers/test_page_hashes.py`. `test_copy_is_allocated_without_a_report_unless_no_load_can_verify_what_it_states` succeeds
`test_copy_without_a_fingerprint_is_not_allocated_until_it_has_one`, and `test_reader_of_the_root_reads_only_a_mismatching_file_again_and_sends_no_report`
succeeds `test_reader_of_the_root_hashes_only_its_allocated_files_and_sends_no_report`.
