# CSV files that hung midway blocked their worker's other files

**Found by** a model that wrote none of the code, testing the fixes for hung files. Four of a sole worker's 48 files hung at 60% of their length.
The retrain stayed at 54% coverage, although 92% was readable. Release 0.3.0 has the same fault.

**Cause.** A stalled read keeps its buffers, because it cannot be cancelled and may resume. About three of them filled the share for
stalled reads.

**Fix.** If stalled reads would hold more than a quarter of the limit with a new one, its local files are first read whole in blocks
of 256 KiB. A load or a profile that stalls there holds no parser. So only the reads that were running at the first stall keep their buffers.
Loads also evict rows for the buffers of a hung profile: before, each chunk waited for a second and then exceeded the limit.

**Test.** `test_buffers_of_many_files_that_hang_midway_do_not_block_the_other_files` in `tests/nodes/worker/test_bad_files.py`. It replaces an
expected failure that blocked only the decoding of a chunk, which storage cannot do: now any read of the last byte blocks too.

**Cost.** While a read is stalled, CSV and Arrow files may be read twice, as is every file whose batches exceed that quarter. Each
hung file delays the others by 5 s. Other loads are unchanged. On 4 busy cores, the retrain above published without
the hung files after 163 s, against 31 s without a fault. Two other runs were in rounds 9 and 10 after 171 s. With a categorical
column it took 276 s.

**Limits.** [Files that pass this read and hang in the next](read-that-hangs-after-probe-keeps-memory.md) and
[Parquet files](hung-parquet-files-block-healthy-files.md) have fixes of their own.
