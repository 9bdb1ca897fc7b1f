# A deleted row made a file with string views unreadable

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** With a deletion vector, a file that `deltalake` had rewritten was reported as corrupt.
- **Cause:** Deleted rows were omitted with Arrow's `take`, which has no kernel for views.
- **Fix:** It uses [`take_rows`](where-refuses-list-of-views.md).
- **Test:** `tests/readers/test_view_types.py::test_deleted_row_is_omitted_and_the_column_can_be_kept`.
- **Cost:** One copy of such a column. Not measured.
