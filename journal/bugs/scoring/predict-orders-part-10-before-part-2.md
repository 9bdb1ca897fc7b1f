# The manual did not define the order of a directory's scores

Found by a model that wrote none of the code, testing the files of other writers. `predict` scored `part-10` before `part-2`.

**Cause.** Files are sorted by name as text, as pyarrow reads them, and the manual said only "input order".

**Fix.** docs/serving.md states the order. Changing it would misalign the scores for programs that rely on it.

**Test.** `tests/export/test_predictions.py::test_directory_is_scored_in_row_order_with_kept_columns` covers the order by name.

**Cost.** None.
