# A no-break space in a numeric category ended the skops export

Found by a model that wrote none of the code, testing the fixes of the readers. The export raised `UnicodeEncodeError`.

**Cause.** Fractions are matched by their text, which `np.bytes_` can produce only from ASCII.

**Fix.** A column with such a spelling is matched by equality, like a column of text.

**Test.** `tests/encoding/test_column_types.py::test_skops_matches_a_fraction_whose_padding_is_not_ascii`

**Cost.** In that column, a float that has rounded an identifier is unseen.
