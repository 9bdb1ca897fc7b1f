# Small Parquet files are read as one

## Problem

100,000 files of 20 rows x 20 took 107 s where 40 files of the same rows took 1.7 s. Packing saved only the leader's work. A worker read
each footer twice, parsed it with Arrow, wrapped the table five times, planned its columns and read its labels through Arrow. No one step
dominated, so no local patch could reach the 0.1 ms a file that a retrain of 10 s allows.

## Options

| Option | Judgement |
|---|---|
| A second loader for tiny files, without tables and spans | Filters, categories, ids, vectors and several models would each be written twice. Not built |
| Caches of schemas and plans only | Arrow's footer, the label's read and the chunk's segments stay, which are over half of the cost. Not built |
| **One virtual file:** read the files into one buffer, and append a footer that lists all their row groups | Everything after `open_table` is unchanged, and sees a file with many row groups |

A kernel walks each footer once, checks that every chunk lies inside its own file, and writes it again with shifted offsets and without
the fields that no reader uses. Files are merged if their Parquet schema, Arrow types, writer, pandas index and partition values are equal.
Comparing the footers' bytes would not do: pandas states each file's row count in its metadata.

Three things belong to a file and not to a row:

- **The holdout** is seeded by the file's path, so it is sampled for each member. Content hashes and holdouts equal those of separate reads.
- **Errors** name a file and a row. Translating them would touch every message. Instead, a chunk with any invalid cell is loaded again
  from its separate members, which are still in memory. That also covers files that are each valid but disagree, such as on the label of a non-click.
- **A decimal separator** is inferred from a whole file. A merged file refuses to infer one, which takes the same path.

## Gains

One thread, from the page cache, in ms for each file, with equal content hashes. The wide files have Spark's mix of types.

| Files | Bytes | Before | After |
|---|---|---|---|
| 20 rows x 20 | 6 kB | 1.16 | 0.06 |
| 200 rows x 400 | 0.3 MB | 5.2 | 1.1 |
| 2,000 rows x 400 | 1.8 MB | 9.3 | 5.6 |
| 8,000 rows x 400 | 7 MB | 20.3 | 19.7 |

A file above 64 kB for each feature, or above 8 MB, gains nothing and is not merged, so unselected columns are still not read.
The retrain of 100,000 files on 5 workers fell to 11.3 and 12.1 s by this change alone. The rest was spent on listings and on each file's entry.

With the page decoder's single call for many chunks, the wide files later fell to 1.2, 3.3 and 8.7 ms. Rows in large files take about 1 ms for each 1,000.

## The rest of the retrain

Other jobs kept the load average at 100 to 135 on 32 cores, so the workers' CPU seconds say more than the wall time. Changes are cumulative.

| 100,000 files of 20 rows, 5 workers | CPU, s | Wall, s |
|---|---|---|
| Merged files | 33.6 | 21.2 |
| One `stat` fewer for each file, progress reports every 128 kB, a cached snapshot URI | 25.7 | 20.4 |
| A split's files are located once, not at each change of the allocation | 18.2 to 23.4 | 9.0, 13.9, 14.4, 14.4, 15.3 |

The target of 10 s was met in one of five runs. No run on an idle machine was possible. The leader's listing takes 1.6 to 2.6 s, and each later round 0.4 to 0.9 s,
because a split has at most 256 files, so 400 splits of 5,000 rows are evaluated. Larger packs are the next step.

The profile of an encoded model's columns merges files too, unless it samples bucket edges, whose seed is each file's name. `train` on 10,000 such files with
missing cells and a category fell from 41.3 to 5.7 s. `predict`, `evaluate`, and CSV and Arrow files still open each file by itself.

## Hadoop's checksum files

Lookups of `.NAME.crc` were 44% of the requests for small parts in S3. A process that has listed the directory now sends none. A worker that
has only the leader's catalog sends one listing request for the prefix `.part-` of each directory, and keeps the answer for up to a minute. A bit in the catalog would save that
request too, but tables have no listing, and stored catalogs would need a new format.

Verification called zlib for every 512 bytes, under the GIL: 1.1 GB/s on reads of 4 MB. The CRC of a range is a linear function of its chunks'
CRCs, so table lookups now combine the expected ones, and one call without the GIL verifies 2 MB: 3.6 to 4.5 GB/s, which is zlib's own speed.
