# `predict` refused a spreadsheet's trailing empty rows

Found by a model that wrote none of the code, testing the fixes of the readers. A file that `train` and `evaluate` accepted
was refused.

**Cause.** [Trailing rows were kept](predict-drops-last-rows-with-missing-cells.md) even for a model that cannot score them.

**Fix.** Such a model omits them. An empty row before a later cell is still refused, because omitting it would shift the
scores.

**Test.** `tests/export/test_predictions.py::test_empty_rows_that_the_model_cannot_score_are_omitted_only_at_the_end`

**Cost.** A run of empty rows is buffered until it ends. Not measured.
