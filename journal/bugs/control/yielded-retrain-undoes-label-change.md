# A retrain that yielded undid a later request

A model that wrote none of the code found it, testing requests. A delayed retrain yielded to a later request that changed
the label. It then resumed, and published the old label.

**Cause.** A yield reorders a model's retrains, and order and label were checked only at admission.

**Fix.** A publication supersedes the model's earlier requests, unless their snapshot is newer or their files are corrected.
The label is checked again at the start and in the publishing transaction. That also stops a retrain that was admitted
behind a label change which was then cancelled.

**Test.** `tests/nodes/coordinator/test_queue.py::test_yielded_retrain_does_not_undo_a_later_request`, and
`tests/nodes/coordinator/test_write_conditions.py::test_label_is_kept_if_the_request_that_allowed_its_change_is_cancelled`.

**Cost.** The earlier request ends as `failed`, with the cause.
