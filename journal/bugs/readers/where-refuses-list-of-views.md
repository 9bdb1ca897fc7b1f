# `where` refused a list of ids that was stored as string views

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** After a `deltalake` DELETE, the table was reported as corrupt: Arrow's `take` has no kernel for views.
- **Cause:** Only a view at the top level was cast before unselected rows were masked.
- **Fix:** `take_rows` casts the views at any depth. Dictionaries and `predict --keep` use the same types.
- **Test:** `tests/readers/test_view_types.py::test_unselected_row_becomes_null`.
- **Cost:** One copy of such a column. Not measured.
