# A schedule did not take keys such as `daynr` for units of time

**Found by** a model that wrote none of the code, testing schedules.

**Symptom.** A schedule without a pattern refused a root with such keys, and asked for a pattern.

**Cause.** The list of suffixes that may follow a unit of time lacked them.

**Fix.** The list also has `nr`, `block`, `start` and `created`. No list is complete: another key still gets that error.

**Test.** `test_unit_of_time_may_have_a_suffix` in `tests/nodes/coordinator/test_discovery.py`.

**Cost.** None.
