# A backup in the scoring round copied every row

**Found by** a model that wrote none of the code, testing the search for shifts on a cluster.

**Symptom.** A worker without primary splits backed up a paused worker in the scoring round, on 1,000,000 rows of 400 flags and two
timestamps. Under `--memory-limit 300MB` its peak was 1,197 to 1,429 MB with 2 threads, and 2,983 MB with 8.

**Cause.** The search sampled each row with the probability 2,048 divided by the worker's row count. That count is an estimate which leaves
out backups, so it was 0. Every streamed row was copied and held until the part ended.

**Fix.** `RowReservoir` in `optimizer/accuracy/quantization.py` gives each row a random key, and keeps the 2,048 rows with the smallest. It needs no row
count, and its result does not depend on the order in which splits load. The peak is now 683 MB with 2 threads, against 631 MB in an ordinary
round. The other users of that count, the Hessian and the gate's scores, keep only sums.

**Test.** `test_the_sample_for_shifts_does_not_grow_with_the_rows_of_a_backup_worker`.

**Cost.** Time was not measured. No format changes.

**With 8 threads,** this backup still peaked at 1,058 to 1,111 MB, for [another cause](../workers/speculative-tasks-each-hold-matrices.md). It also did in an ordinary round
(808 to 817 MB), and did in the scoring round before the search existed (846 to 935 MB). `MALLOC_ARENA_MAX=1` lowers it to 794 MB, so the
threads' heaps hold much of the excess. These attempts, one run each, show that the scoring round's own arrays are not the main cause:

| Rejected | Peak |
|---|---|
| One thread allocates all arrays of the measurement and the sample | 1,019 MB |
| No sample, or no measurement at all | 988 and 950 MB |
| One thread evaluates the whole scoring round | 883 MB |
