# Shares between 0 and 1 beside timestamps ended unconverged

**Found by** a model that wrote none of the code, testing [the search for shifts](discrete-columns-prevent-convergence.md).

**Symptom.** 8 columns of the shares 0, 1/3, 2/3 and 1, beside two millisecond timestamps, ended unconverged after 15 or 16 rounds. With 0.99
in place of 1 they converged.

**Cause.** The leader took a column for integer if its minimum and maximum were integers. It then rounded the coefficient, which does not make
a third of it exact, and discarded the shift that the worker had found.

**Fix.** The worker, which sees the cells, also reports whether each column has more frequent fractions than rare integers. The leader shifts
such a column and does not round it. A column of many integers with one imputed fraction is still rounded, since that makes more cells exact.
A point is quantized only in its scoring round, and not again after the restart.

Measured together with [the fix of the retries](quantized-retries-repeat-one-point.md), on seeds that did not guide either. Each model was
scored in 31 orders against extended precision, and no converged one exceeded its `gap_bound`.

| Problems | Converged before | After | Rounds before | After |
|---|---|---|---|---|
| 80 tables of 4 or 7 fractions from 0 to 1, 5 or 100 | 61 | 80 | 1,292 | 961 |
| 200 click tables | 192 | 192 | 1,812 | 1,812 |

**Test.** `test_fractions_between_an_integer_minimum_and_maximum_are_shifted`.

**Cost.** The answer to a `shift_query` has two numbers for each feature instead of one. No release has stored such an answer.
