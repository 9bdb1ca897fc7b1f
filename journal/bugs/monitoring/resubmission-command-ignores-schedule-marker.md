# The advised command waited for another marker

A model that wrote none of the code found it, testing the operator's tools. With `schedule.marker = "_READY"`, a scheduled
retrain failed. The command that `status` advised then stayed pending, for a `_SUCCESS` that the job never writes.

**Cause.** Only the schedule knew its marker.

**Fix.** A request whose snapshot would otherwise count as incomplete also accepts the marker of its model's schedule, configured
or set through the API. A snapshot that was complete before is listed as before, so no id changes.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_request_accepts_the_marker_of_its_models_schedule`.

**Cost.** With such a marker, a pending request looks for one more file in each poll (not measured).
