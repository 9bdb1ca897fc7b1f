# A stale leader published a withdrawn snapshot if all workers abstained (partly open)

It was a known limit of the [workers' check of markers](stale-majority-publishes-withdrawn-snapshot.md), and was reproduced with three replicas and a worker as separate processes.

**Symptom.** Both followers' mounts lacked the marker, and the only worker had `--data-directory`. The leader published the snapshot.

**Cause.** Only a sample of 15 workers was asked. Those with their own copies, of release 0.5.0, or without the directory abstain, and no vote counted as consent.

**Fix.** If no sampled worker votes on a snapshot, all workers are asked. If none of those does, the other replicas are, also for a root with only manifests. The publication
waits while a majority of the replicas has the files without the marker. Such an objection stands until its replica answers without it. At first only a marker ended it, so deleted copies blocked later windows. The replicas do not outvote
a leader whose workers agree with it, because then either side can be the stale one.

**What no fix can do.** If every node with a mount shows the marker, each has the same input as if it had not been deleted. That includes a single replica whose workers
have their own copies. If half of the voters show it, the same views arise when the marker is new and the other half is stale. A directory that is absent
on a node may likewise not have arrived there yet. Refusing in those cases refuses a healthy snapshot for as long as a minority's mount is stale.

**Tests.** In `tests/nodes/coordinator/test_marker_check.py`, `test_majority_of_the_replicas_decides_if_all_workers_abstain` and the next three,
`test_only_worker_that_can_vote_is_asked_outside_the_sample`, and the last one. `test_deleted_marker_is_refused_if_no_node_has_a_current_mount` is an expected failure.

**Cost.** Only if no sampled worker votes: one query to every worker, and one request to each replica, for each check (not measured). A paused worker then delays a check by up to 6 s
until it misses a heartbeat. Replicas of release 0.5.0 lack the route and abstain. If a majority of the replicas mirror the root late, a publication waits for their markers.
