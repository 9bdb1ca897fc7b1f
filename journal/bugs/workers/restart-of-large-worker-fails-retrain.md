# A restart of a pool's largest worker failed a retrain, or shortened its window

**Found by** a model that wrote none of the code, testing pools with different memory limits. Some Arrow files needed the only worker with 2 GB.
While it restarted for 3 s, a retrain failed as an input error, and the schedule never repeated it. In a window, the older snapshots
counted as damaged, and a model of 14% of the rows was published.

**Cause.** A file that was too large for every connected worker was invalid at once. That made a verdict on the data of a passing absence.

**Fix.** The leader remembers each worker's limit. While one is absent, a file that it would fit is missing data, with
the usual grace period, delay and follow-up. After `straggler_timeout_seconds` the file is invalid, so a retired worker is awaited once in a term.

That review also saw in the code that one worker's refusal kept every other failure of the split after it had been read, so one timeout of the large worker
made it unavailable for the rest of the retrain. A read now clears the transient failures.

A further review broke my first version, which kept only the pool's highest limit: a worker of another site ended the wait, and after the largest worker
had left for good no other was awaited. An older snapshot whose files all waited was also skipped after 5 s.

**Rejected.** Waiting after every refusal, which needs no memory, would delay the error for a file that no worker can ever read.

**Test.** `test_files_above_one_memory_limit_await_the_worker_with_a_higher_one` and the tests after it in `tests/training/test_bad_files.py`.

**Cost.** After the limits are lowered, one retrain can take 120 s longer to fail. So can the first such failure after any pool worker has left
without stating its limit, which a third review showed to be needed in a term's first retrain. A worker that left before the term is not awaited.
