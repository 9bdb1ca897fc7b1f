# A worker's resident size grew with a summarized window

**Found by** hourly retrains of a 24-hour window beyond memory. A model that wrote none of the code found the cause.

**Symptom.** Under a limit of 130 MB, a worker with 4 threads grew from 450 to 631 MB in seven retrains.

**Cause.** Each load has a new thread, so summaries were spread over malloc's arenas. `malloc_trim` does not release the top of any arena but the main one.

**Fix.** A worker sets `M_ARENA_MAX` to 1 at its start. The peak now stays at 368 MB.

**Test.** `test_worker_threads_share_one_heap_arena` in `tests/nodes/worker/test_model_memory.py`.

**Cost.** Threads that allocate without the GIL share one lock. On 3 cores, an id retrain with one thread took 18 to 19 s instead of 18, and one of a vector column 35 s instead of 38 (one run). Many cores were not measured.
