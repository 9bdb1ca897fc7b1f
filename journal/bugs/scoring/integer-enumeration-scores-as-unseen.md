# `Model` scored a member of an `(int, Enum)` class as unseen

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** It scored 0.187 instead of the 0.489 of its value, and raised `decimal.InvalidOperation` as a category.
- **Cause:** An integer was spelled with `str`, which gives such a member's name.
- **Fix:** It is converted to `int` first, also for models without category types.
- **Test:** `tests/model/test_exact_categories.py::test_member_of_an_integer_enumeration_is_its_value`.
- **Cost:** None expected; not measured.
