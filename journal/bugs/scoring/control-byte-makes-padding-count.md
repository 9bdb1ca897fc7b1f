# One category with a control byte made the padding of all categories count

- **Found by:** a model that wrote none of the code, testing the fixes of category types.
- **Symptom:** A binary column had `US `, `GBR` and `M\x1aX`. `US` scored 0.503, as unseen, instead of 0.269. Release 0.5.0 was right.
- **Cause:** Under [the type `binary`](padding-bytes-merge-binary-categories.md) every byte of every cell counted, and one value chose that type.
- **Fix:** Each cell decides for itself. One that matches `TEXT_CELL` has the identity of text under either type, and any other is compared by its bytes.
  Crosses, segments and both exports follow the same rule. Small packed integers of 4 and 8 bytes are distinct, [including 0](packed-zero-is-missing.md).
- **Test:** `test_other_categories_do_not_change_which_binary_texts_are_equal` and `test_packed_integers_are_distinct_categories` in `tests/model/test_exact_categories.py`.
- **Cost:** Packed integers of 1 or 2 bytes that spell padded text are that text, as in release 0.5.0: the byte 32 is missing.
  No fix is possible for those, because they equal the cells of a `CHAR(1)` or `CHAR(2)` column. Time was not measured.
