# After a restore, another model's label became a feature

A model that wrote none of the code found it, testing the operator's tools. After a restore, `default` trained on the column
`converted`, with a coefficient of 11.4, and the gate passed it.

**Cause.** Labels that only requests had given were known from the store, which a restore leaves empty.

**Fix.** Before a term accepts a request, it reconciles the queue with the version log. Each model takes its label from its
published entry or, without one, from its newest entry.

**Test.** `tests/nodes/coordinator/test_restored_state.py::test_requested_label_is_no_feature_after_a_restore`.

**Cost.** A new leader confirms the log's head first, and reads one index file for each unfinished retrain (not measured).
