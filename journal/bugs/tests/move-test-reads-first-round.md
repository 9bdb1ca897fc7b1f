# A dashboard test read a move of round 1

`test_speculative_tasks_and_stages_remain_after_the_retrain` kills a worker in round 2, and got the cause `slow` for `disconnected`.

**Cause.** It took the worker's first move of any round. On a busy machine that worker is really slow in round 1, and a peer takes one of its splits.
Eight runs that shared two cores had such a move in five, three of them from the worker that the test kills. Those three failed.

**Fix.** The test takes the move of round 2, and kills whichever worker of the site has more splits then, because round 1 may leave one without any.

A second race remained: a round reports one cause for each worker, which was the first. A worker that was silent for long enough before the kill
would have read `silent`. That also misleads an operator, so a worker that has disconnected by the end of the round is now reported as `disconnected`.
`test_a_worker_that_is_silent_and_then_disconnects_is_reported_as_disconnected` shows it on a virtual clock.
