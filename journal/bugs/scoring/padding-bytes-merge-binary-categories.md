# Binary categories that differed in padding bytes were one category

- **Found by:** a model that was fixing [binary ids](binary-ids-share-a-coefficient.md).
- **Symptom:** With `--categorical`, the bytes `01 20` and `01 09` shared a feature, and so did the 8-byte integers 1 and 256. Segments merged them too.
- **Cause:** Variable-length binary was read as text, whose padding does not count.
- **Fix:** A binary column has the category type `binary`, in which padding counts, if a value with 5 rows has a control byte before its trailing padding.
  Other binary stays text, because some writers store text without an annotation. Segments of a binary column show padding as `\x20`.
- **Failed attempt:** two cells that differ only in padding chose the type too, which [broke padded text](blank-cell-makes-padded-text-binary.md).
- **No fix:** without a control byte, `a` beside `a ` has the bytes of one text from a padding and a non-padding writer.
- **Test:** `tests/model/test_exact_categories.py`, where `test_categories_that_differ_in_zero_decimals_or_spaces_stay_distinct` is an expected failure.
- **Cost:** Such a model has format version 6. The gate's segments of padded binary text get new names once. Time was not measured.
