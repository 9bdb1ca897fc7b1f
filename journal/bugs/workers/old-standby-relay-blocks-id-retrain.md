# A standby relay of release 0.5.0 did not defer the new id format

Found by a model that wrote none of the code, testing the rolling upgrade.

**Symptom.** With every other node upgraded, an id model got format 6. When the primary relay stopped, its next retrain stayed `delayed`, because the remaining relay could not carry that format.

**Cause.** Only the release of each worker's newest subscribed route was considered.

**Fix.** Every route of a worker counts.

**Test.** The case `standby relay` in `tests/nodes/coordinator/test_old_workers.py`.

**Cost.** The new format waits for standby relays too, as the changelog states.
