# A designated worker that was hashing its files was excluded as silent

Found by a model that wrote none of the code, testing rounds. Without a root or exact sizes, a shard with 1.6% of the rows read a file every
1.5 s and needed 30 s. A model without it was published after 11 s, with a gap of 1.4e-3 on all rows.

**Cause.** A shard has no splits until its worker has hashed every file, and `classify_splits` made such a shard `SILENT` whatever the worker did.

**Fix.** A worker's reports already count the bytes that it reads for fingerprints. While that count changes within the straggler timeout, the
shard is `SLOW`; afterwards, or at the deadline, it is `OVERDUE`. It is `SILENT` if the worker has read nothing or has stopped reporting.
The same holds for the pending copies of a pool's worker.

**Result.** The same case publishes with coverage 1 after 31 s.

**Test.** `test_designated_worker_is_not_silent_while_it_hashes` in `tests/training/test_unreported_progress.py`.

**Cost.** The time for hashing is not extrapolated, so a worker that cannot finish is awaited until 30 s before the deadline.

**Later.** That case failed in 3 of 7 later runs, and in 2 of 2 at `5eeca016`, for [another reason](../readers/queued-s3-request-fails-its-file.md).
