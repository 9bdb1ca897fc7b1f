# `model delete` got 409 if the model published meanwhile

**Found by** an independent check of release 0.5.0. A retrain that had been submitted before the command published while the request was on its way.

**Cause.** The deletion compared the revision of the last publication, which is no client's write.

**Fix.** It compares only decisions, requests and changes of the schedule. A due time does not refuse it either.

**Test.** `test_deletion_succeeds_after_the_publication_of_an_earlier_request` and `test_deletion_succeeds_after_a_due_time` in
`tests/control/test_write_order.py`.

**Cost.** None.
