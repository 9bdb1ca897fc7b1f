# Probe processes outlive their worker (open)

**Found by** a model that wrote none of the code, testing [the probes of hung files](many-hung-files-disable-healthy-copies.md), of which it is a regression.

**Symptom.** With over 128 hung loads, SIGTERM ended the worker, and 8 child processes remained until the storage answered.

**Cause.** Only the daemon thread that waits for a child kills it.

**Not tried.** Killing the children at the worker's exit.

**Test.** `test_hung_probe_process_ends_with_its_parent` in `tests/nodes/worker/test_known_issues.py` is an expected failure.
