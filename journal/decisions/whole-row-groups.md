# Parts of a file keep its row groups whole

## Problem

A part reads every row group that it overlaps. The leader opens only the largest file, and estimates the other files' row group counts from their sizes.
If that count was off by one, equal row ranges cut nearly every row group of the file.

A warm hour of Spark's files read 20% more than their bytes, and this was blamed on such cuts. **That guess was wrong:** those files were not divided at all.
The surplus was the probe against hung files, which reads a chunk twice if the chunks in flight exceed a quarter of the memory limit. The second read comes from
the page cache. Cuts do matter with larger or uneven files.

## Options

| Option | Verdict |
|---|---|
| The leader reads every footer | Not built: 200,000 requests before the plan |
| Always move a bound to the nearest row group | Not built. Stored split tables would name other rows, and a file of one row group could not be divided for balance |
| The same, only for a split that says so | Chosen. The leader sets `keeps_row_groups` on parts of at most a third of a worker's share. A surplus part is empty |
| Read only the pages of a part | Not built. pyarrow writes no page index by default, and file hashes cover whole row groups |

## Result

Bytes read over the files' bytes, from the product's division of simulated files. Row groups have 135,000 rows ± 8%, and rows compress ± 5% differently.

| Files | Workers | Before | After | The largest split over a share, before and after |
|---|---|---|---|---|
| Zipf sizes, 2 billion rows | 864 | 1.118 | 1.000 | 0.12, 0.12 |
| 512 MB each | 864 | 1.022 | 1.000 | 0.08, 0.12 |
| 1 GB each | 100 | 1.248 | 1.000 | 0.07, 0.11 |
| pyarrow's row groups of 1M rows | 100 | 1.074 | 1.000 | 0.45, 0.45 |

A row group above a worker's share is still read by each worker that has a part of it: 8.5 times for two row groups on 16 workers.
From the page cache that is cheap, because the decoder skips the other parts' pages. `train` on one row group of 1M x 400 took 5.8 and 6.4 CPU seconds
with one worker, and 7.1 and 7.5 with four. From an object store it multiplies the download, so there `train` starts at most one worker for each row group.
