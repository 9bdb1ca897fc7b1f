# The packed integer 0 and a null were one category

- **Found by:** a model that wrote none of the code, testing [the rule for each binary cell](control-byte-makes-padding-count.md).
- **Symptom:** Four NUL bytes and a null both scored 0.51, instead of 0.19 and 0.82. And `US` did not match the trained `US \0\0`.
- **Cause:** `TEXT_CELL` took only NULs for blank text, and took spaces before several NULs for no text.
- **Fix:** In a `binary` column, a cell of only NULs is compared by its bytes. It does not choose that type, so beside only text it is still missing.
  Spaces before NULs are padding after two or more characters.
- **No fix:** the cell has the same bytes as a packed 0 and as blank text, so only the column's other values can decide. Beside a frequent text with a
  control byte, a blank of NULs is therefore a category of its own.
- **Test:** `test_packed_zero_is_not_missing` and `test_text_of_only_nuls_is_missing`, whose second case is an expected failure, in `tests/model/test_exact_categories.py`.
- **Cost:** Under the mixed types of ids, a cell of only NULs is an id. Time was not measured.
