# The texts `1.000` and `1` were one category

- **Found by:** a model that was reviewing the identity of categories.
- **Symptom:** A column with the codes `1`, `1.000` and `500` had two categories. So did one with `1,0`.
- **Cause:** Zeros after an integer were dropped from every cell, because writers of decimals add them.
- **Fix:** A writer of numbers gives a file's column one such suffix. If a file has two, each in 5 rows, the column has the type `exact_text`, in which
  they count. The profile reports suffixes by file, so the splits do not matter. Crosses, exports and `evaluate --by` follow the type.
- **Failed attempt:** counting the suffixes of all files together split `10` in one file from `10.00` in another, which 7 tests of mixed writers forbid.
- **No fix:** a file of only `1` beside one of only `1.000` has the bytes of those mixed writers. `1,500` is 1500, 1.5 or a pair of codes, with the same
  bytes, so it stays a text of its own.
- **Open:** `--ids` and the gate's `segments` still merge the two texts, because their columns have no profile. Two fixes for ids were rejected by argument, and not built.
  Evidence from the first rows of sampled files would change the keys from hour to hour. A refusal would fail a retrain for one keyword such as `1.00`.
- **Test:** `tests/model/test_exact_categories.py`. `tests/model/test_known_issues.py::test_ids_that_differ_in_zero_decimals_stay_distinct` is an expected failure.
- **Cost:** Such a model has format version 6, and is trained only once no node of release 0.5.0 takes part. One more pattern match for each distinct text in a profile, not measured.
