# During an upgrade, a late worker of release 0.5.0 blocked an id model's retrain

**Found by** a model that wrote none of the code, testing upgrades. One of two workers still ran 0.5.0, and was paused for 2 s at the submission. The retrain
chose typed id keys, which that worker cannot compute, and stayed `delayed` at half of the rows.

**Cause.** Only a worker's inventory showed its release, and the plan does not wait for a late inventory.

**Fix.** The message with which a worker joins shows the release too, of the worker and of its relay. An attempt that starts while such a worker is connected
introduces no typed keys. Counting every late worker as old would give an upgraded cluster the ambiguous keys of 0.5.0 after any straggler.

**Test.** `tests/nodes/coordinator/test_old_workers.py`.

**Cost.** None.
