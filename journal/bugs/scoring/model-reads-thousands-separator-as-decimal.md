# `Model` read `1.520` as a fraction in a column of decimal commas

## Found

By a model that wrote none of the code, testing the commands and scoring. 873 of 2,000 text rows scored differently alone
than in one call or in `predict`.

## Cause

The separator came from the cells of one call, with a point as the default, and the model did not record that of training.

## Fix

The model lists its `decimal_comma_columns`. In those, `Model`, `predict` and `evaluate` refuse a cell whose point is
ambiguous. Reading it as thousands was rejected, because a server may format numbers in another locale than the training
files. Refusing it in every column would refuse ordinary fractions of three decimals.

## Test

`tests/cli/test_partitioning.py::test_ambiguous_point_is_not_scored_in_a_column_that_was_trained_with_a_decimal_comma`

## Cost

One more optional key in the model. A model of an earlier release, or one trained on typed columns, still assumes a point.
