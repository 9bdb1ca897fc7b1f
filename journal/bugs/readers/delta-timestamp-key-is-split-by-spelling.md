# One Delta timestamp partition was several segments and categories

- **Found by:** a model that wrote none of the code, testing tables and evaluation.
- **Symptom:** three writers' spellings of one time gave three segments in `evaluate --by`, and three categories.
- **Cause:** a partition's value was the text in the log.
- **Fix:** all live files of one time get the text of the file that was written first. One fixed format was rejected, because it would
  rename the snapshots and the stored categories of tables with one writer.
- **Test:** `tests/datasets/tables/test_time_spellings.py`.
- **Cost:** each distinct time is parsed once for each table version that is listed. Not measured.
