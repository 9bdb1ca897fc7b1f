# `Model` scored a null in a dictionary column as another value

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** All 527 null rows of a Feather table scored 0.043, where `predict` gave 0.600. A model that allows no missing
cell raised no error.

**Cause.** Arrow's conversion of a chunked dictionary column to NumPy drops the validity bitmap.

**Fix.** `Model` decodes the dictionary first, as the readers do.

**Tests.** The dictionary cases of `tests/model/test_column_types.py`.

**Cost.** A copy of such a column; not measured.
