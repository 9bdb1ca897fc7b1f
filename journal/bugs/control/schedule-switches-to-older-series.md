# A schedule moved to another model's series

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
With no fault, `default` followed `week-N` or `day-N`, and then published `hour-N` from the same root.

**Cause.** The automatic change of form looked for an overlap only in the newest 48 names, and a form with one snapshot overlaps nothing.

**Fix.** That change is [removed](schedule-ignores-renamed-snapshots.md).

**Test.** `test_healthy_schedule_beside_another_series_has_no_problem` and `test_schedule_keeps_its_form_during_a_long_backfill` in
`tests/nodes/coordinator/test_schedule_progress.py`.

**Cost.** Renamed snapshots need an operator, as in release 0.3.0.
