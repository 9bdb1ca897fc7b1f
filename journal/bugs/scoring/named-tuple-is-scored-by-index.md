# A named tuple was scored by index

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** A row of `itertuples` or `sqlite3` whose columns had another order scored up to 0.85 differently from its frame, without an error.

**Cause.** Every sequence counted as an array in the order of the features.

**Fix.** Such a row, or a list of them, is matched by its names.

**Test.** `tests/model/test_named_rows.py`.

**Cost.** One whose names are not the model's is now refused. Convert it to a plain tuple.
