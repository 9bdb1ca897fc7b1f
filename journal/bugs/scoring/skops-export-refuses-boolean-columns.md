# The skops export refused a frame whose numeric columns were all boolean

**Found by.** A model that wrote none of the code, testing training and scoring.

**Symptom.** With `--missing indicator`, scoring the training frame raised `ValueError`.

**Cause.** `MissingIndicator` does not accept a boolean array.

**Fix.** It gets floating-point cells, as [for `None`](skops-export-scores-null-numeric-cell-as-zero.md).

**Tests.** The boolean cases of `tests/model/test_column_types.py`.

**Cost.** None beyond that fix's.
