# Seven fault tests needed a split on a worker that could have none

**Found by** a model that ran the fault tests while every Python process stalled at random, for at most 0.45 s. `test_new_process_of_a_worker_adds_no_second_step_to_the_round` timed out in one of its two cases.

**Cause.** The tests direct their faults at the primary splits of given workers of a pool. The leader waits only 0.1 s for a late inventory, and the other workers then take every split, as they should.
With one worker's listing delayed by 0.4 s, six tests failed. With both workers of a site delayed, so did the test that kills that site.

**Fix.** In these scenarios the leader plans once every connected worker has sent its inventory, as it does when none is late. The seeded faults keep the product's wait. The assertions are unchanged.

**Test.** The same ones, in `tests/faults/test_pool.py` and `test_id_models.py`. They pass with those delays.

**Cost.** None.
