# With a tag on an old Iceberg snapshot, a misdated row completed the open hour

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** The snapshots after the tagged one had expired. One row of a future hour then published 3,000 of 10,000 rows.

**Cause.** The files of an expired snapshot got the time of the oldest retained one, as an upper bound. A tag retains an even older snapshot, so most rows seemed to be written early, as in a zone ahead of UTC.

**Fix.** The bound is the oldest of the current snapshot's unbroken line of ancestors.

**Test.** `test_tag_on_an_old_snapshot_lets_no_future_row_complete_an_hour` in `tests/datasets/tables/test_windows.py`.

**Cost.** None.
