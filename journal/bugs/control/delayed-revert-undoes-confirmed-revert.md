# A delayed write undid what a repeated write had confirmed

A model that wrote none of the code found it while testing delayed writes with a proxy. A revert to hour-1 stalled, and the
operator repeated the earlier revert to hour-2, which succeeded. The stalled one then replaced hour-2. A stalled submission
likewise replaced a model that a repeated request had confirmed, and a stalled cancellation ended a retrain that had been
requested again.

**Cause.** A write whose effect was already in place changed nothing, so it did not advance the revision.

**Fix.** Such a write counts as a change if its `revision` shows that it was sent after the last one. A copy of that earlier write
still changes nothing, and neither does a write without a revision, which may be such a copy. This holds for submissions, reverts,
overrides, promotions, cancellations and preloading.

**Test.** `tests/nodes/coordinator/test_idempotent_writes.py`.

**Cost.** One field in a record and in a model's state. A concurrent write that would undo the confirmed one gets a 409.
