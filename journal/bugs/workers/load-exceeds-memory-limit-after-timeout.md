# A load exceeded the memory limit after a timeout

**Found by** randomized runs of concurrent models beyond memory, and by the generated test of read faults.

**Symptom.** Loads waited for 1 s each, logged "exceeding memory_limit", and went on.

**Cause.** Evictions followed the allocated bytes, not the bytes in use, and never took the scan's own last chunk. When that did not suffice, the timeout let any load pass.

**Fix.** If no running work will free memory, the load evicts by the bytes in use: first whole chunks, and after 1 s also summaries and its retained row group. If it has no room for 30 s,
it fails as an unavailable file, which the leader retries or moves. A load still passes if its own batch and chunk are above the limit: batches of up to 160 MiB are admitted under any limit.

**Tests.** `test_load_fails_instead_of_exceeding_the_limit_and_succeeds_once_memory_is_free` in `tests/readers/test_memory_budget.py`. The generated test of `test_read_faults.py` now forbids the warning.

**Cost.** If hung reads hold the whole limit, that worker's healthy files fail until the reads end. Not measured.
