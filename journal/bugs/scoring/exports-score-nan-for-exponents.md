# The exports scored NaN for an integer with an exponent

- **Found by:** a model that was reviewing the identity of categories.
- **Symptom:** `70e-1` and `7.000000e+00` scored NaN, where `Model` finds the category 7.
- **Cause:** An export has a finite table of spellings.
- **Fix:** The ONNX graph casts such a text to a number, and looks up its digits if it is an integer below 2^24.
- **Open:** skops still scores NaN, never another category. Its lookup takes a substring of the cell, and `1.2e1` has no substring `12`.
- **Failed attempt:** listing 12 such spellings of each integer for skops. `70e-1` then scored, but `70000e-4` and `0.7e1` did not, and the file of 100 categories grew from 0.8 to 2.3 MB.
  An integer has infinitely many such spellings.
- **Test:** `tests/model/test_exact_categories.py::test_onnx_scores_an_integer_with_an_exponent`. Its skops counterpart in `test_known_issues.py` is an expected failure.
- **Cost:** One column of 1,000 integers and 100,000 rows took 167 to 204 ms instead of 106 to 136 ms, in three runs each.
