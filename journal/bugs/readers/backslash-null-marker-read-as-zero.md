# `\N` was read as 0 beside an escaped quote

## Found

By a model that wrote none of the code, testing the readers. One `\"` in an excluded column turned 777 null prices into 0,
and 777 null labels into non-clicks.

## Cause

Each block of 4 MiB chose its own quoting. With backslash quoting, Python's `escapechar` removed every backslash, also
outside quotes, and the remaining `N` is the boolean 0.

## Fix

`csv_quoting.parse_row` replaces Python's reader, which cannot limit escapes to quoted values. A backslash that escapes
nothing is kept. Whether a file has backslash quoting is decided once, from all of its rows, so `"a\\b"` has one meaning in
it. Any other malformed row is parsed by itself.

The same parser removes the quotes of the other cells in a row with a stray quote, and has no limit of 128 KiB for a value. A
file in which no quote is escaped cannot show that `"a\\b"` has an escape, and is read by the standard.

## Test

`tests/readers/test_csv.py::test_cell_does_not_depend_on_the_quoting_near_it`

## Cost

A file that has both a backslash and a quote in one block is read twice. Not measured.
