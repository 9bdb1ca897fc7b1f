# A compaction of misdated rows completed the open hour

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** Two misdated rows were in the next partition. After `OPTIMIZE`, 3,000 of the open period's 10,000 rows were published with coverage 1.

**Cause.** A file's write time stood for that of its rows, also if a compaction had written it.

**Fix.** The check uses the times of the files that the compaction has replaced. Once the log has dropped those commits, only the compaction's time is left. A copy-on-write update also gives rows a new time.

**Failed attempt.** The test for keys that are ahead of the clock first kept the compactions' times. Such a table then published 0 of 6 periods once it was compacted; see `test_compacted_keys_of_a_zone_ahead_of_utc_complete_each_other`.

**Still open.** In a zone ahead of UTC, one late row dates a partition's whole compacted file, which delays the schedule. `test_late_rows_and_a_compaction_do_not_hide_a_zone_ahead_of_utc` is an expected failure.

**Test.** `test_compaction_keeps_the_write_time_of_rows` in `tests/datasets/tables/test_windows.py`.

**Cost.** The check reads the commits back to the later partition's first file (not measured).
