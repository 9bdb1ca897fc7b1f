# A request that merges into an automatic follow-up does not renew the deadline

**Found by** a model that wrote none of the code, testing requests. With `deadline_seconds = 30`, a model was published without two workers. One returned, and the
request was repeated after 21 s, while the automatic follow-up was unfinished. The other was restarted after 34 s, and the partial model was still in service 25 s later.
If the request was repeated just before the first worker returned, the second one's return started a follow-up, which reached full coverage.

**Cause.** Automatic follow-ups start until the [deadline of the last request](failed-repetition-has-no-follow-up.md), whose time is `repeated_at`. Only
`submit_follow_up` sets it. `_merge_request` does not, so the deadline still counts from the first request.

**Not built.** `_merge_request` could set `repeated_at` for an operator's request. `status` reports the partial model, and one more request replaced it.

**Test.** `test_follow_ups_have_the_deadline_of_a_repeated_request` in `tests/nodes/coordinator/test_requests_beside_follow_ups.py` has an expected failure and a control.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
