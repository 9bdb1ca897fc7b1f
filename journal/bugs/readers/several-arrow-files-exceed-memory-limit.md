# Several Arrow files of one large batch exceeded the memory limit

**Found by** a model that wrote none of the code, testing the memory fixes. Four files with one accepted batch of 585 MB each took
a worker to between 1,435 and 1,956 MB under a limit of 1 GB.

**Cause.** A load ignored the buffers of loads with a lower priority, so two batches were read at once. The pages of the rows that
were evicted for a batch also stayed mapped as spare ones until its first chunk.

**Fix.** Buffers above a quarter of the limit count against every load, whatever its priority. Spare pages are released before the
batch is read, and the heap is trimmed after a file's last batch.

**Test.** `test_large_batch_waits_for_one_of_a_lower_priority` in `tests/nodes/worker/test_bad_files.py`. The spare pages have no test of
their own: the highest peak of four runs was 1,450 MB or less with either, and the last run's fell from 1,407 to 1,316 MB.

**Cost.** A load of a large batch waits for a backup or a preload that is reading one. Not measured.
