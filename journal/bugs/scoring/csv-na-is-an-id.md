# `NA` among the integer ids of a CSV file is an id (open)

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** The rows with `NA` train a coefficient, which a null does not get in scoring.
- **Cause:** A CSV file's ids are text, in which `NA` is a value.
- **No fix:** The unquoted cells `1`, `2` and `NA` are what R writes for integers with a null, and what pandas writes for three text codes. A null must score as `NA` in the first case, and must not in the second.
  A categorical column guesses from a profile of all its values. Ids have none, and a guess from a file's first rows would change the keys from hour to hour, so it was not built. An empty cell is missing in both cases.
- **Test:** `test_null_scores_as_na_among_the_integer_ids_of_a_csv_file` in `tests/model/test_exact_categories.py` is an expected failure.
