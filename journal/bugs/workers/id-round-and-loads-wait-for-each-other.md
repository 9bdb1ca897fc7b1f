# Beyond memory, an id round and its loads waited for each other

**Found by** a model that wrote none of the code, testing id models on real processes.

**Symptom.** With a window of 24 snapshots under a limit of 100 MB, 2 of 10 rounds ended in 150 s. The worker used 19 CPU seconds, and logged "exceeding memory_limit" 262 times.

**Cause.** The round kept its batch of chunks while it waited for the next one. The load evicted a chunk of that batch, which freed nothing. Only a timeout of 1 s ended each wait.

**Fix.** The pipeline knows which chunks a batch holds, and does not evict them. If a load waits for memory, `read_scan_in_batches` ends the batch instead of waiting.
The batch's size limit for streamed rows is gone. The same retrain is published after 53 to 62 s on a loaded machine, without that warning.

**Tests.** `tests/readers/test_memory_budget.py`, with the timeout disabled: `test_id_window_beyond_memory_is_scanned_in_batches_within_the_limit`, and the generated test.

**Cost.** Rows that fit are still one batch, and that retrain takes 18 to 19 s instead of 18. Beyond memory, no load runs while a batch that fills the memory is evaluated. Not measured separately.
