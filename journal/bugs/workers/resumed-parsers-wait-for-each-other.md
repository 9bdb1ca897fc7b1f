# Loads that resumed after a stall waited for each other's memory

**Found by** a new test of hung reads, which failed in two of six runs.

**Symptom.** Three CSV loads stalled and resumed together. None loaded a chunk, and after 30 s all failed as unreadable.

**Cause.** Stalled parsers may hold 3/4 of the limit, and a chunk takes up to 3/8. Each load waited for its chunk's memory while it held its parser.

**Fix.** If no running work will free memory and the waiting parsers exceed their quarter, all but one of them return to the queue.

**Test.** `test_parsers_that_resume_at_once_do_not_wait_for_each_other` in `tests/nodes/worker/test_read_timeouts.py`.

**Cost.** Those files are parsed again. Not measured.
