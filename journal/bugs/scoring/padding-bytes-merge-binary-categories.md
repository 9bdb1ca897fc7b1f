# Binary categories that differed in padding bytes were one category

- **Found by:** a model that was fixing [binary ids](binary-ids-share-a-coefficient.md).
- **Symptom:** With `--categorical`, the bytes `01 20` and `01 09` shared a feature, and so did the 8-byte integers 1 and 256. Segments merged them too.
- **Cause:** Variable-length binary was read as text, whose padding does not count.
- **Fix:** A binary column has the category type `binary` if a value with 5 rows is not text. Padding counts [in each such value](control-byte-makes-padding-count.md).
  Other values stay text, because some writers store text without an annotation. Segments show the padding that counts as `\x20`.
- **Failed attempt:** two cells that differ only in padding chose the type too, which [broke padded text](blank-cell-makes-padded-text-binary.md).
- **No fix:** without a control byte, `a` beside `a ` has the bytes of one text from a padding and a non-padding writer.
- **Test:** `tests/model/test_exact_categories.py`, where `test_categories_that_differ_in_zero_decimals_or_spaces_stay_distinct` is an expected failure.
- **Cost:** Such a model has format version 6. Time was not measured.
