# `%s` in a schedule's pattern used the local time zone

A model that wrote none of the code found it, reviewing it. With `TZ=JST-9`, the pattern `ts=%s` published a snapshot that
was 9 hours old.

**Cause.** For `%s`, `strftime` converts the fields back with the local zone, although they were in UTC.

**Fix.** The schedule substitutes the Unix time itself.

**Test.** `tests/nodes/coordinator/test_schedule.py::test_epoch_pattern_ignores_the_local_time_zone`.

**Cost.** None.
