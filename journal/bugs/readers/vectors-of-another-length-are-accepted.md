# Longer vectors were trained on and scored by position

## Found

By a model that wrote none of the code, testing the readers. After a feature left an assembler, a window mixed vectors of 12
and 11 elements, and `predict` scored both.

## Cause

Each file had its own length, and its surplus elements counted as unused columns.

## Fix

A split's summary lists its `Convention`s, which include each vector column's length. The leader's `ConventionCheck` makes a
split invalid if it contradicts most rows of its snapshot, or the newest snapshot. The model stores `vector_lengths`, which
`Model`, `predict` and `evaluate` enforce. Deriving the length from the feature names was rejected, because `--features` may
select any elements.

The stored length also lets all three score a column of only null vectors as missing cells.

## Test

`tests/cli/test_partitioning.py::test_window_skips_a_snapshot_whose_vectors_have_another_length`, and
`tests/readers/test_vectors.py::test_vectors_of_another_length_than_in_training_are_not_scored`.

## Cost

The stored split table and the model each have one more optional field. Older models have no lengths, and score as before. A
window skips shorter vectors even with `missing`.
