# Each chunk above the memory limit waited 1 s

Found by a model that wrote none of the code, testing the fixes of the workers' memory. With 3.2 million ids in Arrow files and a limit of 60 MB,
3 rounds took 38 s, of which 9 were CPU time. Release 0.5.0 took 43 s.

**Cause.** Id vectors take up to 3/4 of the limit. A batch and chunk above the rest were admitted only after the deadlock timeout, although no wait could make them fit.

**Fix.** Such a chunk is admitted as soon as no running work holds memory and no retrain is pinned.

The chunks were too large because round 0, which has no vectors, had sized them. An id model's chunks are now sized for the quarter of the limit that its rows
always have. A batch that exceeds the limit and the overhead beside the [vectors](id-vectors-exceed-memory-limit.md) is refused, with the limit that it needs.

**Result.** The same case takes 15 s on loaded cores, 16 s of CPU time, and no chunk exceeds the limit.

**Test.** `tests/readers/test_oversized_chunks.py`.

**Cost.** Under a small limit, an id model has up to four times as many chunks. Not measured.
