# A schedule took one region's shard for the snapshot

**Found by** a model that wrote none of the code, testing connectors. Each region's job wrote `hour=N/region=us-east-1/_SUCCESS`, and the pipeline wrote
`hour=N/_SUCCESS` last. The schedule's first due time fell between the two. It published one region, 5,000 of 15,000 rows, with coverage 1, and kept that form for every later hour.

**Cause.** Without a known snapshot, the search descended through every `key=value` directory that has a digit, and took the first marker.

**Fix.** A nested directory is taken only if its inner keys are units of time. Otherwise the snapshot before its parent is taken, if that one has the marker.
If it has none, the schedule submits nothing and names both readings. A known snapshot still fixes the depth.

**Rejected.** Requiring a value that starts with a digit would still take `shard=0`. Always preferring the outer marker would train on whole days
where `dt=2027-03-01` gets a marker after its hours: only the keys distinguish that layout from this one.

**Tests.** `tests/nodes/coordinator/test_discovery.py`.

**Cost.** A new schedule over `dt=2027-03-01/batch=7` needs a pattern or one retrain by hand, and follows the days if those have markers. No format changes.
