# One row was refused if an id field was an element of a vector

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `InputError`: the column has a list beside scalars.
- **Cause:** The selected element was already a column of one row, and was wrapped in another list.
- **Fix:** It is not wrapped, and the selection is told that the input is one row.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_one_row_may_have_structs_vector_elements_and_a_sparse_matrix`.
- **Cost:** None.
