# An earlier pending retrain superseded a later one

A model that wrote none of the code found it, testing requests. `Mon-23` and then `Tue-00` waited for their markers.
`Mon-23` completed first and superseded `Tue-00`, which was then refused as older.

**Cause.** Names without an order are ordered by submission, and a retrain counted as submitted when its marker appeared.

**Fix.** The order is that of `request_revision`, which survives the change of id. Repeating an unfinished request also adds
its `allow_older` or `allow_label_change`, which used to be ignored.

**Test.**
`tests/nodes/coordinator/test_write_conditions.py::test_pending_retrains_of_unordered_names_keep_the_order_of_their_requests`, and
`test_repeated_pending_request_adds_its_permission`.

**Cost.** The store's format becomes 4, for the new fields of a retrain's and a model's record. Time was not measured.
