# `evaluate` refused a column that only some files had, unless training met a null in it

- **Found by:** a model that wrote none of the code, testing tables and evaluation.
- **Symptom:** It exited with "column 'y' is missing", although the same column as nulls was scored.
- **Cause:** Only a column with an indicator could be absent.
- **Fix:** Any column of a model that allows missing cells may be absent from a file if another one has it. `predict` does the same.
- **Test:** `tests/datasets/test_known_issues.py::test_evaluate_accepts_a_column_that_leaves_the_files`.
- **Cost:** None expected; not measured.
