# A schedule took an advertiser's id for a date

**Found by** a model that wrote none of the code, testing schedules.

**Symptom.** In a root with `advertiser_id=20110346/hour=2` and other ids, a schedule without a pattern trained on the highest id alone.

**Cause.** An outer partition passed as a date by the digits of its value, whatever its key.

**Fix.** Digits under a key that ends with `id` are no date, unless the word before it names a time or a run. A first version refused `etl_run_id` and `dt_id` too. `status` asks for a pattern.

**Test.** `test_outer_identifier_that_resembles_a_date_is_reported` in `tests/nodes/coordinator/test_discovery.py`.

**Cost.** Dates under such a key need a pattern.
