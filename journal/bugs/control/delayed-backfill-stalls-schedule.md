# A delayed retrain of a rewritten hour stalled the schedule

**Found by** a model that wrote none of the code, testing the order of wrapping names.

**Symptom.** With `hour-%H` and a lag of 6 hours, a retrain of yesterday's rewritten hour was delayed. The schedule refused its due hour as older.

**Cause.** The queued name was within the lag and its files were recent, so it counted as today's.

**Fix.** The [comparison is removed](corrected-older-hour-replaces-newer.md). The due hour supersedes a request with `--allow-older`.

**Test.** `test_due_hour_supersedes_the_delayed_retrain_of_any_rewritten_hour` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** It also supersedes such a request for a later hour. `test_next_due_time_does_not_supersede_the_request_for_a_later_hour`
in `tests/nodes/coordinator/test_repeated_due_times.py` is the expected failure.

**Closed** by [logical times](../tests/schedule-test-successors.md): a due retrain supersedes only the requests for earlier hours.
