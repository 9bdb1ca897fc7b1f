# `45.300` was read as 45.3 beside an excluded column of decimal commas

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** With `--exclude price`, the coefficient of `views` was 1,000 times too large, with exit status 0.

**Cause.** In a comma-delimited file, an unused column of cells such as `"3,17"` was taken for lists.

**Fix.** It is taken for lists only if another column shows decimal points. Otherwise unproven points beside it are refused, naming `--decimal`.

**Test.** `test_points_beside_an_unused_column_of_decimal_commas_need_the_option`.

**Cost.** A file with a column of id pairs, whose other numbers all have three decimals or none, needs `--decimal .`.
