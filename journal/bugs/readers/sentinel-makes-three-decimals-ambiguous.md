# Fractions with three decimals were refused beside -999

Found by a model that wrote none of the code, testing the fixes of the readers. A column written with `%.3f` needed
`--decimal`.

**Cause.** [An integer of three digits](thousands-points-in-comma-delimited-file.md) suggests that `1.520` has a thousands
separator.

**Fix.** -999 is no such evidence, because it is written for a missing value in any format.

**Test.** `tests/readers/test_csv.py::test_sentinel_does_not_make_three_decimals_ambiguous`

**Cost.** None.
