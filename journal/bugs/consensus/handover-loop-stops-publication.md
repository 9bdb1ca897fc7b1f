# Two near replicas resigned to each other, and no retrain finished

**Found by** a model that wrote none of the code, testing the core. One of 20 workers reached only a third replica, 80 ms away. There were 26 elections
and no round in 120 s, although 95% of the rows were reachable. Release 0.3.0 publishes in 6 s, because it resigned in fewer cases.

**Cause.** A leader resigned without naming a successor, and the nearest peer always won. Each term lasted 3 s, less than the 5 s for which a new leader awaits a worker.

**Fix.** The resignation names the peer that reaches the most workers, and the others wait for one lease period. In case that peer cannot take over,
each further resignation of a replica needs twice as many probes, so the terms become long enough for a retrain.

**Test.** `test_named_successor_precedes_the_other_replicas` in `tests/storage/consensus/test_election.py`, and
`test_terms_grow_while_the_handover_fails_and_are_short_again_later` in `tests/nodes/coordinator/test_handover.py`.

**Cost.** A handover to a peer that has just failed takes one lease period longer. The leader's key has a new field with a default.
