# `2.155` beside `546` was read as a fraction

## Found

By a model that wrote none of the code, testing the readers. A German sheet, exported with commas, gave the coefficient
-0.00357 for 0.00108.

## Cause

The evidence that refuses such a column between tabs was ignored between commas.

## Fix

`choose_decimal` applies it with every delimiter, and so to the text that `Model` scores.

## Test

`tests/readers/test_csv.py::test_ambiguous_file_is_refused_with_its_cause`

## Cost

A column needs `--decimal .` if all its fractions look like `1.520` and it also has an integer of three digits.
