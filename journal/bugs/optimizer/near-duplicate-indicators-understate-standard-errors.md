# Nearly duplicate indicators had standard errors 1,000 times too small

**Found by** a model that wrote none of the code, testing training options.

**Symptom.** A currency followed from the country in all but 3 of 5 million rows. The country's standard error was 0.00049, not 0.568.

**Cause.** Directions that change no margin are projected out. They were found as eigenvalues below float32's rounding error, 4e-6,
which also took directions that a few rows determine.

**Fix.** If a float32 Hessian leaves any such direction in doubt, the retrain changes to the float64 basis before the round that
computes the errors. Only eigenvalues below 1e-12 then count as 0. An exception with less than that share of the curvature is still missed.

**Test.** `test_a_few_rows_that_separate_two_columns_determine_their_errors` in `tests/optimizer/test_standard_errors.py`, with
weights that stand for up to 2 billion rows.

**Cost.** With `--standard-errors` and categories, at most one more round, and float64 Hessians from then on. The time was not measured.
