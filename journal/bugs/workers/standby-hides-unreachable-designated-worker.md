# A standby hid an unreachable designated worker from the handover

Found by a model that wrote none of the code, testing the core. Without a root, the link between the leader and one designated worker was cut.
Both followers reached it, but after 150 s the retrain was `delayed` under the same leader.

**Cause.** `list_reachable_workers` gave all workers of a shard one hash, although a standby cannot register a snapshot's files.

**Fix.** A designated worker has a second hash.

**Test.** `test_standby_does_not_hide_an_unreachable_designated_worker` in `tests/nodes/coordinator/test_handover.py`.

**Cost.** During an upgrade, a leader of release 0.5.0 sees more workers at an upgraded replica, and hands over to it once. That is inferred from the code.
