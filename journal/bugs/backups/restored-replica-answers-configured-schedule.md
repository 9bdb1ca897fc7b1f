# A restored replica briefly answered the configured schedule instead of the pause

**Found by** a model that wrote none of the code, polling `GET /v1/schedule` during the first start after a restore.

**Cause.** The first confirmation of the head stores the backup's schedules, but requests that read only the store were served before it.

**Fix.** A replica answers 503 to every request for stored data until its first confirmation.

**Test.** `test_nothing_is_served_before_the_first_confirmation` in `tests/storage/test_restored_replica.py`.

**Cost.** One read of the store at each start, before the first answer.
