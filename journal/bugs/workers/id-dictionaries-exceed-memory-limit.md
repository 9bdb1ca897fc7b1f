# The id dictionaries of a window exceeded the memory limit

**Found by** a model that wrote none of the code, testing id models on real processes.

**Symptom.** With a window of 24 snapshots of 700,000 ids, a worker with a limit of 200 MB peaked at 804 MB.

**Cause.** A dictionary lives while any chunk of its snapshot does. It counted as used memory, but not among the bytes that decide what to evict.

**Fix.** The bytes of a set of splits include their dictionaries. An id counts as 44 bytes, which covers the next doubling of the table and the arrays with which a round evaluates it.
The peak is now 470 to 532 MB. A dictionary's growth is still counted only after the load of the chunk that causes it.

**Tests.** `test_id_window_beyond_memory_is_scanned_in_batches_within_the_limit` with distinct ids, and the generated test, in `tests/readers/test_memory_budget.py`.

**Cost.** An id counted as 16 to 32 bytes, so fewer rows stay in memory. Not measured.
