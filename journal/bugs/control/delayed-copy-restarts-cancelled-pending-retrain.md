# A delayed copy published a cancelled hour

A model that wrote none of the code found it, testing requests. A pending retrain was cancelled, its marker appeared, and a
delayed copy of its request then published the hour.

**Cause.** The cancellation was recorded under the id without files, and the copy computed the id with files.

**Fix.** Each record holds a `request_id`, which no listing changes, and cancellations are found by it. When a cancelled
record expires, its model keeps the revision.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_cancellation_and_resubmission_survive_the_change_of_id`.

**Cost.** The store's format becomes 4, for the new fields of a retrain's and a model's record. Time was not measured.
