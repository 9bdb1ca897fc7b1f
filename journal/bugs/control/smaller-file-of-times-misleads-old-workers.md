# Workers of release 0.5.0 misread a quoted time if only a smaller file stored times

- **Found by:** a model that was checking the limits of [the check of quoted times](quoted-time-selects-other-rows-on-old-workers.md).
- **Symptom:** With `ts >= '2027-03-01T07-15'`, the leader found no conflict if the largest file stored `ts` as text. Such a worker reads an offset of -15 hours in the other files.
- **Cause:** One file of the newest snapshot stood for the whole window.
- **Fix:** For a literal that 0.5.0 misreads without an error, the leader reads the schema of every file of the window, except CSV files and those in which the column is a partition key.
  A file that it cannot read counts as storing times. If no such worker is connected at the start, the search ends after 2 s, and an unfinished one counts as a conflict for a worker that connects later.
- **Test:** `test_quoted_time_is_a_conflict_if_any_file_may_store_times` in `tests/nodes/coordinator/test_mixed_release_requests.py`, and `tests/readers/test_schema_search.py`.
  `test_quoted_time_is_no_conflict_for_a_column_of_text_whose_schemas_are_slow` is an expected failure for the unfinished search.
- **Cost:** Only a retrain with such a literal on a column of text pays: about 1 ms for each local file of 50 columns, on a loaded machine. Object stores were not measured.
