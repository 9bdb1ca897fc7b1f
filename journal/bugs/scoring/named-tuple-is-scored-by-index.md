# A named tuple was scored by index

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** A row of `itertuples` or `sqlite3` whose columns had another order scored up to 0.85 differently from its frame, without an error.

**Cause.** Every sequence counted as an array in the order of the features.

**Fix.** Such a row, or a sequence of them, is matched by its names, also by an id model. So is a sequence of pandas Series.

**Failed attempt.** The first fix scored the last of two columns of one name, as `SELECT *` of a join gives them, without an error. A duplicate that the model reads is now refused.
That fix also missed deques, Series and id models.

**Test.** `tests/model/test_named_rows.py`.

**Cost.** One whose names are not the model's is now refused. Convert it to a plain tuple.
