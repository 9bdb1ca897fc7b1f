# Integer ids that a CSV writer spelled as floats scored as unseen

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** A data frame holds integer ids with a null as floats. pandas with a decimal comma wrote `117,0`, and Arrow `2.3456789029e+10`. Scores differed from those of the Parquet file by up to 0.30, without an error.
- **Cause:** Ids have the identity of text, whose only float spelling is `117.0`. A model does not record that its ids were integers.
- **Fix:** When a CSV file is scored, such a cell that is unseen is looked up as its integer, like [a decimal of another scale](widened-decimal-hides-trained-ids.md). A trained spelling keeps its coefficient.
  It must have the units digit and be below 2^53. The exponent must have a sign or [follow a fraction](java-float-spelling-of-id-is-unseen.md), and `117,0` counts only if no column's first rows show a decimal point, or with `--decimal ,`.
- **Failed attempt:** The first fix accepted every exponent form. `%g` writes 1234567 as `1.23457e+06`, which then scored as the id 1234570: 0.876 instead of 0.135, or 0.512 as unseen.
- **Open:** Arrow omits trailing zeros, so its `2.3456789e+10` cannot be told from a rounded id, and stays unseen. `test_id_whose_trailing_zeros_arrow_omits_is_found` is an expected failure.
- **Test:** `tests/ids/test_float_spellings.py`.
- **Cost:** One pattern match for each id cell of a scored CSV file, and a pass through Python for a column with such cells. Not measured. For a model of text ids, the unseen CSV cell `3,0` can now match `3`.
- **Open in training:** Training still hashes the text, so a model of such a file scores the integers as unseen, and so do the gate and `served_evaluation` for a field that the retrain shares.
  Other keys in training would need a new `id_type`. `test_model_of_a_csv_file_with_decimal_commas_scores_integers` is an expected failure.
  So is the decimal comma's case of `test_served_evaluation_scores_the_float_spelling_of_an_integer_id` in `tests/ids/test_known_issues.py`.
- **Failed attempt in training:** The reader refused a column whose cells were all such spellings, and named the remedy. That stopped both wrong models, whose log-loss on the integers was 0.687 instead of 0.475.
  It also refused the text ids `12,0` and `13,0`, even beside a file with `12,1`, and one `NA` among the floats disabled it.
- **Proof:** With a decimal comma, pandas writes the float 12.0 and the text `12,0` as the same bytes. So training cannot refuse or convert one and keep the other.
  An exponent form is also a valid text id. Looking up an unseen integer under those spellings would change the scores of stored models.
  `test_text_ids_with_the_bytes_of_float_spellings_train` asserts the equal bytes, and that the text ids train.
- **Later fix:** [A model now records integer ids](../../decisions/integer-ids.md), which settles the open cases above.
