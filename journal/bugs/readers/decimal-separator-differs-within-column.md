# One column was read with two decimal separators

## Found

By a model that wrote none of the code, testing the readers. A column of cells like `734.100`, with one late `1.234.567`,
gave another model for each number of workers.

## Cause

Each span chose from the file's first rows and its own cells, and nothing compared the spans.

## Fix

`FileContext` decides for the file. The first rows suffice if they show the separator, and a span needs no decision if none
of its cells is ambiguous. Otherwise the whole file is scanned once, for all columns in use. The parts that `train` cuts from
one CSV file carry the evidence of the whole. Text in Parquet and Arrow files is treated alike.

A file with only ambiguous points is still read as fractions, so that three decimals train. It reports that assumption as a
`Convention`, and is invalid if another file of the snapshot shows a decimal comma in that column.

## Test

`tests/readers/test_csv.py::test_all_spans_of_a_column_have_one_separator`, and the tests of an assumed decimal point in
`tests/cli/test_partitioning.py` and `tests/export/test_predictions.py`.

## Cost

`train` on one CSV file of 200,000 x 50 cells, once each on a busy machine, before and after. With 1 worker: 1.6 and 1.5 s
for ambiguous fractions, and 1.2 and 1.4 s for integers. With 2 workers, for which every column is scanned: 1.6 and 1.9 s for
fractions, and 1.5 and 2.7 s for integers.
