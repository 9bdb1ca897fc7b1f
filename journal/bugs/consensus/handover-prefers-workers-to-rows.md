# A handover can go to a replica with more workers but fewer rows (open)

**Found by** a model that wrote none of the code, testing the handover. With shards of 48%, 48%, 2% and 2%, two replicas lost the small ones, and the third a large
one. The leader could have published 96%, but resigned to the third, which stayed delayed at 52%. It takes cut links at all three replicas.

**Cause.** Replicas compare the numbers of their workers. Only a leader with a running retrain knows the rows.

**Not built.** Peers could report their workers' names, so that a delayed leader resigns for any peer that reaches a shard it lacks. The growing terms
would end that rotation. Restarting the delayed leader does not help, because the next one resigns for it again; restore a link, or stop that replica.

**Test.** `test_delayed_leader_resigns_for_a_peer_with_fewer_workers_and_more_rows` in `tests/nodes/coordinator/test_handover.py` is an expected failure.

**Closed** by [lost-site.md](../../decisions/lost-site.md).
