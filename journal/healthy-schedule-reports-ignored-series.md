# A healthy schedule reports another model's series as ignored (open)

**Found by** a model that wrote none of the code, testing the report of [renamed snapshots](schedule-ignores-renamed-snapshots.md).

**Symptom.** `day-0` to `day-2` were copied into the root together, and a schedule without a pattern followed them. Another model's
`hour-N` then began. `status` said that the schedule cannot proceed, and advised a switch to that series. `day-3` was still
published. Release 0.3.0 has no such report.

**Cause.** `find_ignored_snapshot` estimates the followed series' interval from its markers' modification times. After a copy they
are almost equal, so any later series makes it overdue.

**Idea for a fix**, not tried. Estimate the interval only from snapshots that the schedule has seen arrive, and report nothing until
there are two. That delays the report of a real rename.

**Test.** `test_hourly_series_is_not_reported_beside_a_daily_series_that_was_just_copied` in
`tests/coordinator/test_copied_series.py` is an expected failure.
