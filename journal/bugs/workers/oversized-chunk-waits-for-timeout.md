# Each chunk above the memory limit waited 1 s

Found by a model that wrote none of the code, testing the fixes of the workers' memory. With 3.2 million ids in Arrow files and a limit of 60 MB,
3 rounds took 38 s, of which 9 were CPU time. Release 0.5.0 took 43 s.

**Cause.** Id vectors take up to 3/4 of the limit. A batch and chunk above the rest were admitted only after the deadlock timeout, although no wait could make them fit.

**Fix.** Such a chunk is admitted as soon as no running work holds memory and no retrain is pinned.

**Result.** The same case takes 9 s. **Open:** these chunks still exceed the limit, and each logs a warning, as long as a worker
[accepts vectors that do not fit](id-vectors-exceed-memory-limit.md).

**Test.** `tests/readers/test_oversized_chunks.py`.

**Cost.** Not measured.
