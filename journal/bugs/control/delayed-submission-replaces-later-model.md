# A delayed submission replaced a later revert

A model that wrote none of the code found it, testing requests. A submission with `?revision=4` lay in a paused follower's
socket, and replaced the revert of revision 5.

**Cause.** The revision was compared only if a finished retrain had the same id, so a first copy was never checked.

**Fix.** Every submission that would start a retrain is compared with each change that it would undo: an operator's
publication, a cancellation of its snapshot, and a later request that is queued or in service. Refusing after any
publication was rejected, because an hour would then be refused whenever its predecessor finished during its listing.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_delayed_first_copy_of_a_submission_undoes_nothing`.

**Cost.** Of two clients that submit one snapshot with different settings at the same moment, one gets a 409. The store's
format becomes 4, for the new fields of a retrain's and a model's record. Time was not measured.
