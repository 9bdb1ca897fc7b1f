# One row with a future time completed a partial hour

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** With one row dated 2099 in a Delta table, the schedule published 4,000 of an hour's 20,000 rows.

**Cause.** Any later partition showed that a stream had left the hour.

**Fix.** A partition counts only if one of its files was written at or after its time, so a misdated row does not count even when its time
has come. That rule alone would stop a table whose keys are in a zone ahead of UTC, or are invented dates. So it is waived if most rows of
the last 24 past partitions were written early, or if no partition is in the past.

**Test.** `test_future_rows_complete_no_hour` and `test_keys_of_a_zone_ahead_of_utc_complete_each_other`.

**Cost.** A compacted table with local keys and no zone in its pattern can wait until the zone is declared. Up to 24 partitions are listed
while a misdated row exists; the time was not measured.

## Counters after a date

Another such model found that with `dt=%Y-%m-%d/hour=%N`, one row of hour 23 completed the open hour 2, because a partition's time was only its date.
A counter whose key names hours, minutes or seconds now adds to that date. The test is `test_misdated_row_does_not_complete_an_hour_that_is_a_counter`, and no request is added.

**What remains.** A counter such as `batch` states no time. The batches 1, 2 and one row of 99 are also the table of a stream that has finished batch 2 and begun batch 99.
The case `batch` of that test, in `tests/datasets/test_known_issues.py`, is an expected failure.
