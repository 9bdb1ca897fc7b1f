# An unproven point and paired backslashes need an option

## Points

`45.300` was read as 45.3 beside a column of decimal commas. [An earlier refusal](../bugs/readers/thousands-points-beside-decimal-commas.md) was reverted,
because a table that really has both marks was left without a working option.

| Option | Outcome |
|---|---|
| Refuse every column whose points are all ambiguous | Not built: ordinary files with three decimals look the same |
| Record proven points in summaries and in the model | Not built: a small file would be invalid until the proof arrived, so the result would depend on timing |
| A decimal comma anywhere contradicts an assumed point anywhere | Chosen. More files can only add contradictions, so the order does not matter |

`--decimal .` now leaves a column alone whose first rows show a decimal comma; each of its cells must show its own mark. That is the missing
remedy. The cost is that a few rows of a table with both marks need the option, even if the whole table did not.

An unused column counts if its first rows are all numbers. `"3,17"` may also be a list of ids, but
[ignoring it](../bugs/readers/thousands-point-beside-an-excluded-decimal-comma.md) gave wrong values, so between commas it is taken for one only if another column shows decimal points.

## Backslashes

`CORP\\sales` is [the same bytes](../bugs/readers/ambiguous-backslash-escapes.md) in standard and in escaped CSV. A writer that escapes never leaves a single
backslash, except in `\N`, `\t`, `\n` and `\r`. So a file with any other single backslash is standard, and otherwise a pair in a column that is
read is refused until `--escapes` is stated. A standard file whose only backslashes are pairs now needs `--escapes none`.

## Tests

`test_stated_point_settles_a_file_with_both_decimal_marks` and `test_rows_with_both_decimal_marks_are_scored_with_a_stated_point` replace
the two tests that read such rows without an option. `test_backslashes_that_all_come_in_pairs_need_the_option` replaces the expected failure.
