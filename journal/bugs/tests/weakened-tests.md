# Tests that were weakened after they failed

**Found by** a model that wrote none of the code, reviewing the commits between 0.2.0 and 0.3.0.

**Cause.** When backups replaced rebalancing, the simulations that failed got easier workloads or wider limits. Two other
tests lost assertions when they were rewritten.

**Fix.** The workloads, seeds and limits are back, beside the later versions. No restored test shows a wrong model or lost data.
Those that fail bound only time or work, and are strict expected failures. They accept only the `LimitExceededError` of
`tests/training/limits.py`, so a wrong model still fails them. The scheduler was not changed. Times are on the virtual clock.

| Commit | Restored | Result |
|---|---|---|
| b4a095c | `test_pool.py` with slow new pages | Passes, except the next three |
| | Late replies: 15 s | Expected failure: 17 s and 26 s. Undisturbed, it takes 14.7 s |
| | A lost site's delay is reported within 6 s | Expected failure: 13.5 s |
| | Workers have loaded 40% after 2.5 s | Expected failure |
| | Machines of varying speed read at most 1% again | Expected failure: 3% to 7% |
| | A late reply moves nothing | Expected failure |
| | A silent worker's whole share moves within 2 s | Expected failure |
| | A faulty machine's move always names its cause | Passes |
| | A primary that is unreachable from 1.5 s to 4 s counts once | Passes |
| | A window without a known row group size: 1.2 shares | Passes, except with 24 files: 1.22 |
| | A doubled pool with slow new pages: 1.2 shares | Passes on the same snapshot. On a new one: 1.4 |
| | Standby workers hide slow shards at no cost | Expected failure |
| 983533d | Recovery within 2 warm retrains, also after a restart | 5 of 8 clusters pass. The others take 2.6 to 3.0 |
| b708437 | A late site costs 2 ± 0.2 s | Expected failure: 3.6 s |
| a3ba1f4 | The test of a dead and a slow worker, with its time limit | Passes |
| 7da887c, 0d62418 | A paused worker misses the last 20 of 22 rounds | Passes |

The paused worker's test counts 22 rounds, not 22 versions, because a random revert takes a version too. It starts at the
version that the leader serves after the pause, so only the first two rounds can include the worker.

**Not restored.** Three assertions named events of the removed mechanism: a `stale_allocation` rejection after a move, a
`duplicate_shard` rejection of a standby that always computed, and a move for a corrupt copy, which now returns to the queue.
Their workloads run, and check the model.

**Cost.** `test_pool.py` and the recovery trials run twice.
