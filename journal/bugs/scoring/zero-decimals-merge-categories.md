# The texts `1.000` and `1` are one category (open)

- **Found by:** a model that was reviewing the identity of categories.
- **Symptom:** A column with the codes `1`, `1.000` and `500` had two categories. So did one with `1,0`.
- **Cause:** Zeros after an integer were dropped from every cell, because writers of decimals add them.
- **Failed attempts:** Counting the suffixes of all files together split `10` in one file from `10.00` in another, which 7 tests of mixed writers forbid.
  A type `exact_text`, for a column with two suffixes in one file, [refused ordinary files](exact-text-refuses-numeric-files.md), and was removed.
- **No fix:** A file with `1` and `1.000` holds two codes, or one number from two appended exports, with the same bytes. So does a file of only `1` beside one of
  only `1.000`. The same proof applies to `--ids` and to segments, for which a profile would not help. `1,500` is 1500, 1.5 or a pair of codes, so it stays a text of its own.
- **Test:** Expected failures: `test_categories_that_differ_in_zero_decimals_or_spaces_stay_distinct` and `test_gate_has_a_segment_for_each_number_of_zero_decimals` in
  `tests/model/test_exact_categories.py`, and `test_ids_that_differ_in_zero_decimals_stay_distinct` in `tests/model/test_known_issues.py`.
