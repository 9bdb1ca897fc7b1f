# An automatic follow-up hides the failure of a request with another weight column

**Found by** a model that wrote none of the code, testing requests. `hour-1` was published with `window=2` without one worker. A later request for the same window
with `weight="absent"` failed, and `status` reported it. Once the worker had returned and the follow-up was published, `status` no longer did. With `window=1`,
or with `offset="absent"` instead, it still did.

**Cause.** `_replaces_outcome` lets a follow-up of corrected files replace the outcome of the old ones. `has_same_files` compares the `window_keys` of the older
snapshots, which also cover the label and the weight column, so the same files look corrected.

**Not built.** The records would need keys that cover only the files. The failed retrain's own record still has its state and reason.

**Test.** `test_follow_up_keeps_the_failure_of_a_later_request` in `tests/nodes/coordinator/test_requests_beside_follow_ups.py` has an expected failure and two controls.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
