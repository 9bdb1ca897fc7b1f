# Backslashes vanished from unquoted categories

## Found

By a model that wrote none of the code, testing the readers. In Spark's default CSV, `EU\sales` became `EUsales`, and 2,648
of 4,000 rows scored differently from Parquet.

## Cause

Escapes were applied outside quotes if the block had one `\"`.

## Fix

That of [the null marker](backslash-null-marker-read-as-zero.md): outside quotes, a backslash is text, unless
[the file shows otherwise](escaped-unquoted-category-keeps-backslashes.md).

## Test

`tests/readers/test_csv.py::test_cell_does_not_depend_on_the_quoting_near_it`, and `tests/cli/test_partitioning.py`.

## Cost

Models that were trained on the shortened names know only those, until they are trained again.
