# Binary categories that differed in padding bytes were one category

- **Found by:** a model that was fixing [binary ids](binary-ids-share-a-coefficient.md).
- **Symptom:** With `--categorical`, the bytes `01 20` and `01 09` shared a feature, and so did the 8-byte integers 1 and 256. Segments merged them too.
- **Cause:** Variable-length binary was read as text, whose padding does not count.
- **Fix:** A binary column has the category type `binary`, in which padding counts, if a cell has a control byte or two cells differ only in padding.
  Other binary stays text, because some writers store text without an annotation. Segments of a binary column show padding as `\x20`.
- **Test:** `tests/model/test_exact_categories.py`.
- **Cost:** Such a model has format version 6. The gate's segments of padded binary text get new names once. Time was not measured.
