# A fork while another thread built the id index hung the child

- **Found by:** a model that wrote none of the code, reading the scorer.
- **Symptom:** The child's first score blocked without a timeout.
- **Cause:** In Python 3.11, `functools.cached_property` holds one lock for each property, and the child inherited it.
- **Fix:** The model's cached attributes use no lock.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_child_that_is_forked_while_a_thread_builds_the_index_can_score`.
- **Cost:** Threads that score a new model together may each build its index. Not measured.
