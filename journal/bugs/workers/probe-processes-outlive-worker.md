# Probe processes outlived their worker

Found by a model that wrote none of the code, testing the fixes of a worker's memory and hung reads. It was a regression.

**Symptom.** With over 128 hung loads, eight processes remained after the worker's end, until the storage answered.

**Cause.** Only the worker's thread killed its probe.

**Fix.** A probe has its own timer, which ends it after the same timeout.

**Test.** `test_hung_probe_process_ends_after_its_worker` in `tests/nodes/worker/test_read_timeouts.py`.

**Cost.** One system call for each 256 KiB that is probed.
