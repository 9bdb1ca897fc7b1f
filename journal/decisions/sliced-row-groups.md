# A row group was read once for each of its chunks

**Symptom.** Two workers of 200 MB read 16 million rows of 2 features 2.37 to 2.50 times. The row groups had 1,000,000 rows, about
pyarrow's default, which take 58 MB. Row groups of 100,000 rows gave 1.0 to 1.1 reads.

**Cause.** A row takes about 100 bytes more while it loads, so the row group exceeded a chunk's half of the limit and became two slices.
Each slice read the whole column chunks. Until summaries started, the [probe](../bugs/workers/hung-parquet-files-block-healthy-files.md) read them a third time.

| Option | Verdict |
|---|---|
| Larger chunks | Not built: narrow rows of a third of the limit need all of it while they load |
| Read only a slice's pages | Not built: Arrow, which decodes labels and most codecs, cannot skip pages |
| Retain the stored bytes, and shrink the slices by as much | Not built: Arrow decodes whole columns for each slice |
| Retain the stored bytes between the slices | Chosen |

**Rule.** A load reserves the column chunks of a sliced row group until its last slice, if they take at most 3/4 of a chunk's maximum
size. Loads wait while these reservations would exceed a quarter of the limit together. They wait for no stalled load and none of a lower priority, and
read each slice separately instead. The retained read precedes the chunk's reservation, so it replaces the probe.

**A failure.** In the first version, hung chunks, the retained bytes and a slice could exceed the limit together, and a healthy load waited forever.
The hung-read tests found it. A load that lacks memory while another is stalled now releases its retained bytes.

**Result**, two runs: 1.00 reads cold, 1.13 and 1.19 warm, and peaks of 308 to 349 MB, against 310 to 385 MB.

**What remains.** The probe still reads an unsliced local chunk above a quarter of the limit twice, until summaries start. So it does with retained bytes above that quarter.

**The hung-file test then failed in 11 of 80 runs under load.** Its mock blocked probes and decoding, but not the new retained read. A hung file so
delivered all its bytes and then stalled with a reserved chunk. Storage causes that only if it hangs after a complete read,
and the bytes were released meanwhile; a probe misses such a hang too. Probing retained chunks too passed 80 of 80, but read a
zstd file twice. The mock now blocks the retained read at the same byte as a probe; the assertions are unchanged.
