# A change of units passed on two-valued and sparse columns

A model that wrote none of the code found it, testing models and the release gate. A column in micros was accepted if it had two values, or was nonzero in 1% of the rows of a small hour.

**Cause.** Any column of two nonzero values was exempt like a constant. A sparse column had too few nonzero cells in the sample for a
typical magnitude, and too few large ones for a peak.

**Fix.** Only constants are exempt. A column with fewer than 32 nonzero cells in a chunk's sample is read until it has as many.

**Test.** `test_two_valued_and_sparse_columns_have_units` in `tests/validation/test_culprits.py`.

**Cost.** In a window, a very sparse column is read once more when its snapshot is first judged. The time was not measured.
