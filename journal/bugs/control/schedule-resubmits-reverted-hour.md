# A schedule without a pattern undid the revert of a requested hour

**Found by** a model that wrote none of the code, reading the schedule. Another reproduced it on real processes.

**Symptom.** `hour-2` was requested with another `l2`, and reverted. The schedule, whose due time had not fired, published `hour-2` again within seconds.

**Cause.** Discovery skipped only the snapshot in service, the queued ones and its own last one. The configured settings made the request no repetition.

**Fix.** It also skips the model's newest published snapshot. That name does not end the search, so an unmarked directory cannot stall it.

**Test.** `tests/nodes/coordinator/test_discovery_watermark.py`.

**Cost.** The schedule waits for the next snapshot even if the withdrawn one is rewritten, as it does for one that it has submitted itself. A request publishes the correction.
A restore forgets that name until a request or a publication has set it again.
[A later fix](schedule-skips-reused-name.md) removed both costs.
