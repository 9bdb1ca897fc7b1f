# A correction was missed while the final listing waited for another worker

**Suspected by** a model that read the code, and reproduced with a leader and two worker processes. One worker was paused at the final listing, and the other's file was
replaced after it had answered. A replacement after 1 or 4 s was published. After 6 or 9 s, the former rows were, in one run each. With a repeated request, the new rows were.

**Cause.** The answers stood for the 10 s of the timeout. Only the worker's own listing, every 5 s, could show a change.

**Fix.** After a timeout, the workers that have answered list again. Each repetition omits at least one worker, so they end. All four replacements were then published.

**What no fix can do.** A writer takes no lock, so it can replace a file between any last listing and the commit, and the leader's input is the same as without that write.
The interval lasts until the slowest worker has answered. Asking again would only start another. The manual's promises hold: every designated worker lists after the last round,
and a request that follows a correction gets the new rows, whether it arrives before or after the commit.

**Tests.** `test_correction_while_the_final_listing_waits_for_a_dead_worker_is_published` in `tests/training/test_shard_disks.py`.
`tests/nodes/coordinator/test_final_listing.py` has both requests, and the case without one as an expected failure.

**Cost.** One more listing after a timeout, and another timeout if a further worker fails just then.
