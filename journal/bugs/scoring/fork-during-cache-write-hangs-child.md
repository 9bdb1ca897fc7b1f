# A fork during a cache write hung the child

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** The child's `get_model` blocked without a timeout.
- **Cause:** The child inherited the channel's lock, which the saving thread held.
- **Fix:** Each process has its own lock.
- **Test:** `tests/client/test_confirmation.py`: `test_child_that_is_forked_during_a_cache_write_can_read`.
- **Cost:** None.
