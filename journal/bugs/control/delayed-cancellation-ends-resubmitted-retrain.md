# A delayed cancellation ended a resubmitted retrain

A model that wrote none of the code found it, testing requests. A retrain was cancelled and submitted again. After its
marker appeared, a delayed copy of the cancellation ended it.

**Cause.** The record under the new id did not know that its request was a resubmission, and only resubmissions were
protected.

**Fix.** A record's `request_revision` and `is_resubmitted` survive a change of id. Every cancellation with a revision is
compared with `request_revision`.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_cancellation_and_resubmission_survive_the_change_of_id`.

**Cost.** The store's format becomes 4, for the new fields of a retrain's and a model's record. Time was not measured.
