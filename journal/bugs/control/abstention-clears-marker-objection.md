# An abstention cleared another worker's objection to a marker

**Found by** a model that wrote none of the code, testing the [check of markers](stale-majority-publishes-withdrawn-snapshot.md). The objecting worker was paused for 2 s, one with
`--data-directory` answered, and the withdrawn snapshot was published.

**Cause.** Any answer cleared the objection, and abstentions counted towards the half after which the others have 0.25 s.

**Fix.** Only a worker's own answer replaces its objection, and the half is of those that have not abstained.

**Tests.** `test_objection_stands_while_its_worker_is_paused_and_ends_when_it_has_left` and the next, in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** If the others abstain, a paused worker delays each check by 3 s, until it misses a heartbeat.
