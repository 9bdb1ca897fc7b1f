# One row was refused if its sparse vector was a SciPy matrix

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `InputError`: the matrix could not be converted.
- **Cause:** The matrix was wrapped in a list.
- **Fix:** A matrix is a column, also beside scalars.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_one_row_may_have_structs_vector_elements_and_a_sparse_matrix`.
- **Cost:** None.
