# A long-tailed categorical column was refused

Found by a model that wrote none of the code, testing the memory fixes. In 3.7 million rows, 300 predictive queries covered 20% and
the others were unique. 0.3.0 trained on them, but the check for [columns of ids](categorical-column-of-ids-never-finishes.md) refused the retrain.

**Cause.** The check took low coverage and a large matrix for proof of a useless column.

**Fix.** The check is removed. Counts cannot show that a column is useless: categories that cover 1% of the rows may predict rare
clicks, and a larger pool holds their features. Any limit on the size also makes a growing snapshot start to fail.

**Test.** `tests/model/test_identifier_columns.py::test_frequent_categories_that_cover_few_of_many_rows_are_encoded`

**Cost.** A column of recurring ids is slow again, as in 0.3.0.
