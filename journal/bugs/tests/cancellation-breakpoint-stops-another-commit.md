# The breakpoint of the cancellation test stopped another commit

A model found it by repeating the tests on busy cores. `test_cancellation_is_atomic_and_durable_once_confirmed[transaction_applied-pause]` failed once: no follower had the cancellation.

**Cause.** The breakpoint applied to every commit without a version. The test restarts all replicas, and the leader saves its list of workers about a second later, once they have reconnected.
In the failed run, the last commit on the leader's disk had only that document. The leader had stopped there, before it began to save the cancellation, so nothing was lost.

**Fix.** The breakpoints apply only to a commit whose documents contain the cancellation. The test also waits for the workers before it reads the revision, which the record of an absent worker advances.
Its faults and assertions are unchanged.

**Test.** A copy of that test in which a worker restarts just before the cancellation failed before the fix, and passes with it.

**Cost.** None in the product.
