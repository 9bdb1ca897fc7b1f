# The skops export scored `None` as 0

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** With nullable boolean and decimal columns, 3,828 of the training file's 20,000 rows differed from `Model`, by up
to 0.35.

**Cause.** pandas holds those nulls as `None` in an object column. `MissingIndicator` counts only NaN, while the imputer
beside it converts `None` and fills in 0.

**Fix.** The cells are converted to floating point before the indicator, by a `StandardScaler` that neither centres nor
scales. skops trusts it, and it accepts pandas' nullable types.

**Tests.** `tests/model/test_column_types.py`, which compares all scorers on each numeric type with nulls.

**Cost.** One more pass over the numeric columns; not measured. Existing exports must be made again.
