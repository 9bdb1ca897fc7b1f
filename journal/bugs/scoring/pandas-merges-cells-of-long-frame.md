# `Model` merged distinct cells of a long pandas column

**Found by.** The model that fixed the exports, when it ran their new tests with every dependency at its lower bound.

**Symptom.** From 1,000 rows on, the decimals 1.1 and 1.10 in one object column got the same score, although they were two categories.
With pandas 2.2.2, so did all texts that are equal up to a NUL character.

**Cause.** Long columns were factorized by pandas, whose equality is not that of categories.

**Fix.** A column that stores Python objects is encoded cell by cell, as a short one is.

**Test.** `tests/model/test_column_types.py::test_score_of_a_cell_does_not_depend_on_the_length_of_its_frame`

**Cost.** Such columns score more slowly. Not measured.
