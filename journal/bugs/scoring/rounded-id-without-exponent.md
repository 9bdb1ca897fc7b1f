# An id that its writer rounded passes as another id

Found by a model that was reviewing the identity of categories. **No fix is possible.**

**Symptom.** A writer holds the id 123456789 as float32, and saves it as `123456792`. That text is trained and scored as the id 123456792.

**Proof.** The true id 123456792, written from an integer, gives a file with the same bytes, which must be accepted. A whole column of multiples of 8 shows
nothing either: ids with a shard number in their low bits have that form. Where a type or an exponent shows the rounding, the cell is refused.

**Test.** `test_ids_that_their_writer_rounded_stay_distinct_or_are_refused` in `tests/model/test_known_issues.py` is an expected failure.
