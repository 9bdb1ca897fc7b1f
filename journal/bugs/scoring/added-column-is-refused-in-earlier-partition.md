# A table's added column is refused in an earlier partition (open)

**Found by.** A model that wrote none of the code, testing tables.

**Symptom.** `predict --keep z` and `evaluate --by z` exit 2 for a partition whose files all precede the column `z`. So does `evaluate`
of a model with `--missing indicator` that has it. The whole table works.

**Cause.** `evaluation/kept_columns.py` and `absent_columns.py` look for the column in the input's other files, not in the table's schema.

**Status.** Open. Not tried. `decode_leaf_columns` has the table's names. By reading, a fix must not take a stored Delta `variant` column
for an added one: `map_schema` omits it, although it is among those names.

**Test.** `test_added_column_is_null_in_an_earlier_partition`, an expected failure.
