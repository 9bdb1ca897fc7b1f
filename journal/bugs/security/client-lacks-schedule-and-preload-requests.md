# `Client` could not pause the schedule

A model that wrote none of the code found it, testing the clients. The manual says that `Client` covers the API, but it had
no method for the schedule or for preloading. It also raised on NumPy values.

**Cause.** The methods were never written, and the JSON encoder had no conversion for NumPy.

**Fix.** `Client` has `get_schedule`, `set_schedule`, `reset_schedule` and `preload_snapshot`, and converts NumPy's scalars
and arrays.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_client_changes_schedules_and_sends_numpy_values`.

**Cost.** None.
