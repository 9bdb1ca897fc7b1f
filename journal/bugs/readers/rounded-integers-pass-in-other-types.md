# Integers that float64 rounds passed unless their column was a plain int64

**Found by.** A model that wrote none of the code, testing the readers.

**Symptom.** The integers 10^18 + 0 to 4 were refused in an int64 column. In a CSV, decimal, dictionary, list or nullable column they
became one float, and the retrain reported `converged` for data without that column's effect.

**Cause.** The check ran only on arrays that were still integers after nulls, text, decimals and vectors had been converted to floats.
The leader also took the 0 of a missing cell for part of the column's range.

**Fix.** `readers/rounded_integers.py` checks every column after its conversion, and consults the stored cells only if the floats' range is
narrow. Floating-point types and text with an exponent are exempt. For a column with missing cells, the leader knows only the bound that
is farther from 0, and takes the mean of the other cells as the middle of the range.

**Test.** `tests/cli/test_large_integers.py`.

**Cost.** An ordinary column takes one comparison for each span, and a list of 64-bit integers or decimals one pass for its bounds (not
measured). Floats above 2^53 with a narrow range are refused if a CSV file has them without an exponent, because a decimal column has the
same text. With missing cells, a few outliers towards 0 do not widen the range.

**Categories.** A vector's element is also read as float64 if it is categorical, so identifiers above 2^53 shared a category.
[They are now refused](categorical-element-merges-large-identifiers.md).
