# A warm id retrain exceeded the memory limit

**Found by** a run on 100 machines, whose warm retrain stalled. A model that wrote none of the code reproduced the excess on one machine. That it caused the stall is inferred.

**Symptom.** Under a limit of 1,260 MB, a worker peaked at 1,431, 1,938 and 2,082 MB in three hours.

**Cause.** Id slots are heap arrays. The cache counted evicted ones as free while malloc kept them, and assumed that new ones take spare tile pages.

**Fix.** The heap is trimmed before a reservation once any chunks or dictionaries have freed 16 MiB, which only summaries caused before. A worker has
[one arena](summarized-window-fragments-heap.md), and a load releases spare pages for its slots. The peak is now 1,507 to 1,555 MB (two runs).
A fixed `M_MMAP_THRESHOLD` was not chosen: every temporary array would take new pages, and a large worker could reach the kernel's limit on mappings.

**Tests.** `test_heap_memory_of_evicted_rows_is_released_before_other_memory_is_reserved` and `test_worker_threads_share_one_heap_arena` in `tests/nodes/worker/test_model_memory.py`.

**Cost.** New rows fault in the trimmed pages again. Not measured.
