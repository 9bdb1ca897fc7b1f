# The first write after a restore could get a 409

An expected failure passed in one CI run, and in 3 of 30 repetitions, because its submission was refused as a delayed copy.

**Cause.** A restored replica was ready before a leader had rebuilt the queue. A client read revision 0, and the rebuild then recorded the
published model at revision 1.

**Fix.** A replica is not ready while its log has a published model that the stored queue lacks.

**Test.** `test_replica_gives_no_revision_that_the_first_term_would_outdate` in `tests/nodes/coordinator/test_restored_state.py`.

**Cost.** After a restore, readiness waits for the first election. After a forced recovery the queue has the model, so a write at that moment can
still get a 409, and succeeds when it is repeated.
