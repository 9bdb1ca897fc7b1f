# A shard worker's sole stale copy was trained on

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: the leader could read the corrected
file, and published the optimum of the worker's old one.

**Cause.** Only a pool's sole copies were compared with the root, to spare the leader the reads in `cluster up`.

**Fix.** Every copy is verified. A shard's worker in the root's own path is recognized by its files' change times, and needs
no hashing.

**Test.** `test_stale_copy_delays_the_retrain_until_it_is_repaired[shard_worker]` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** That of [the verification](../../decisions/copies.md#cost).
