# Id models of release 0.5.0 confuse or miss binary ids, UUIDs, crossed booleans and lists in CSV text (open)

- **Found by:** a model that wrote none of the code, testing clients and scoring. These are the remainders of the fixes for [binary ids](binary-ids-share-a-coefficient.md),
  [UUIDs](uuid-id-scores-as-unseen.md), [crosses](cross-ignores-type-of-feature.md) and [lists](list-in-csv-is-one-unseen-id.md), which apply to new models.
- **Symptom:** In the stored models of `tests/ids/stored_models`, the packed ids 1 and 256 have one coefficient. A UUID as text and a crossed flag as the integer 1 are unseen.
  With its lists as CSV text, a file has a log-loss of 0.583 instead of 0.573.
- **Cause:** Such a model has no `id_type`, so it applies the rule of text to every column.
- **No fix:** Ids that training merged have one coefficient in the file, so no reader can separate them. In the other cases, that release gives a margin for the same model and cell,
  and `test_stored_id_models.py` requires that margin. A cell cannot keep it and also match or be refused. Unlike [a decimal](widened-decimal-hides-trained-ids.md), whose type shows that it is a number,
  such a cell is a valid unseen id for a model that was trained on the texts `\x80...`, `true` or `[1 2]`, and the model does not show that its column had another type.
- **Tests:** The four tests named `test_id_model_of_release_0_5_...` in `tests/model/test_known_issues.py` are expected failures.
