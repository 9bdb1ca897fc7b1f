# One row was refused if its vector was `pd.NA` or an Arrow scalar

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** `frame.iloc[0]` of a frame with Arrow types raised `InputError` if its vector was null. So did a mapping of Arrow scalars with any vector. The whole frame scored.
- **Cause:** Only `None`, a Python NaN and a `dict` counted as one cell. Any other value was iterated as a column.
- **Fix:** Every marker of a missing cell, and every Arrow scalar, is one vector.
- **Test:** `test_one_row_may_have_a_null_vector_or_arrow_scalars` in `tests/readers/test_vectors.py`.
- **Cost:** Not measured.
