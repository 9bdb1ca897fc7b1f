# `predict` took 2.9 GB for a 5 MB file if the model crossed two lists

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** 100,000 rows with 20 ids in each list needed 2.9 GB.
- **Cause:** All pairs of a row group were built at once, at about 65 bytes each.
- **Fix:** `predict`, `evaluate` and `Model` build at most 131,072 pairs at a time, or those of one row.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_cross_of_long_lists_is_scored_in_bounded_memory`.
- **Cost:** Not measured.
