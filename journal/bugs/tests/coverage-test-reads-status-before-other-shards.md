# The test of 89% coverage read the status before the other shards had answered

**Found by** a model that read the tests for races, and forced each one. No CI failure has been traced to it.

**Cause.** `test_p3_round_is_delayed_below_90_percent` expected the killed worker's shard to be the only awaited one 2 s after the submission. With another shard's first answer delayed by 2.6 s, there were two.

**Fix.** The 2 s begin once the coverage exceeds 89%. The assertions are unchanged.

**Test.** The same one. It passes with that delay, and the checker still catches the build that commits at 89%.

**Cost.** None.
