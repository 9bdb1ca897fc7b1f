# A no-break space in a numeric category ended the skops export

Found by a model that wrote none of the code, testing the fixes of the readers. The export raised `UnicodeEncodeError`.

**Cause.** Fractions are matched by their text, which `np.bytes_` can produce only from ASCII.

**Fix.** A column with such a spelling is matched by equality, like a column of text.

**Test.** `tests/model/test_column_types.py::test_skops_matches_a_fraction_whose_padding_is_not_ascii`

**Cost.** In that column, a float that has rounded an identifier is unseen.

**A regression.** The [fix for float32 categories](float32-category-differs-in-csv.md) also matched round integers such as 10^11, and float32 values
above 2^24, by their text, so they raised the error too. Now only the categories select that mode, and a regular expression finds the floats that `Model` refuses.
Its time was not measured. `test_skops_scores_an_unlisted_cell_that_is_not_ascii` shows it.

**Open.** Fractions and integers from 2^53 still raise the error for a cell that is not ASCII, unless training met one. Those cases of that test are expected failures.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
