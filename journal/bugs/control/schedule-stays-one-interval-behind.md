# A schedule stayed one interval behind

A model that wrote none of the code found it, testing follow-ups and schedules. After one late snapshot, a schedule without
a pattern published every later one almost an interval after its completion.

**Cause.** The late snapshot used the due time of its successor, and so did each later one. An old snapshot at the first due
time had the same effect.

**Fix.** A due time that found no snapshot can still fire during the next interval. And a snapshot that was complete at the
middle of an interval, and is still the newest at its end, does not use up the next due time. The second rule needs no
history, so it also ends a lag after an election. Submitting every snapshot at once was rejected, because more frequent
snapshots would each be trained on.

**Test.** `tests/nodes/coordinator/test_schedule.py::test_discovery_does_not_stay_behind`.

**Cost.** One more listing of the root in each interval. A snapshot that completes in the second half of an interval cannot
be told from an early one, and waits for the due time.
