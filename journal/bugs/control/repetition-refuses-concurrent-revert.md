# A repeated request made a concurrent revert fail

**Found by** the acceptance scenarios `faults-3` and `faults-5`, with seed 1. A revert got 409, "the published version has changed", although the same
version was in service. It was a regression: release 0.5.0 recorded nothing for a repetition without `revision`.

**Cause.** Every repetition of the request in service advanced `service_revision`, which refuses each revert that was sent earlier. But one
without `revision` may be a copy that predates the revert, and without `allow_older` it does not replace a reverted model if it arrives second. Both
orders give the same state, so the revert undoes nothing.

**Fix.** `submit_retrain` advances `service_revision` only for a repetition with `revision` or `allow_older`. A delayed write for the same snapshot with
other settings is still refused, by the revision of the repeated request. So is a revert that would end a repetition that is training again, as in 0.5.0.

**Failed attempt.** Exempting repetitions with a `revision` too broke the manual's promise that such a write counts as a change.

**Test.** `test_revert_and_plain_repetition_succeed_in_either_order` and the three after it in `tests/control/test_write_order.py`, and the search's scenario
`ordered confirmations`.

**Cost.** None. No stored format changes.
