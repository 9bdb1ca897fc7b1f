# A list of mappings was scored as a matrix of its keys

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** SQLAlchemy's `result.mappings().all()` with the columns `0`, `1` and `2` scored 0.535 in every row, instead of 0.306 to 0.687, without an error.
  With other names, and for a list of dictionaries, the `InputError` named a wrong cause.
- **Cause:** A mapping inside a sequence had no cell names, so NumPy iterated over its keys.
- **Fix:** It is matched by name, like [a named tuple](named-tuple-is-scored-by-index.md). All rows must have the first row's keys, in any order.
- **Test:** `test_mappings_whose_keys_are_numbers_are_scored_by_their_values` and the other cases of mappings in `tests/model/test_named_rows.py`.
- **Cost:** One more function call for each named row. Not measured.
