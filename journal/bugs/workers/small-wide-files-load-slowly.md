# Small wide files load slowly from storage with latency (open)

**Found by** a model that wrote none of the code, testing [the limit on open files](open-small-files-are-not-counted.md), of which it is a regression.

**Symptom.** 400 Parquet files of 400 features took 27.7 s, against 10.4 s with release 0.5.0. Each read took 20 ms, and the worker had 16 threads and a limit of 1 GB. Without latency, the times were equal.

**Cause (from the code).** The open files of all loads must fit in the reserve, a sixteenth of the limit, even if most of the limit is free.

**Not tried.** Counting open files against the free memory.

**Test.** `test_each_thread_loads_small_wide_files_if_memory_is_free` in `tests/nodes/worker/test_known_issues.py` is an expected failure.
