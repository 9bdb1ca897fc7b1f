# A repeated request hid a correction that was submitted during it

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** The correction's request ended `published` with the old model, on 10,000 rows instead of 10,500.

**Cause.** Equal content restored the earlier result before the runner had looked for a later request. The listings were newer than the first request only.

**Fix.** `RecordContent` states the request since which the workers have listed the content, and the result stands only if that is the retrain's latest one.

**Test.** `test_repeated_request_does_not_confirm_listings_that_precede_a_later_one` in `tests/training/test_shard_disks.py`.

**Cost.** Two overlapping repetitions can save one intermediate round before the earlier result stands. The time was not measured.
