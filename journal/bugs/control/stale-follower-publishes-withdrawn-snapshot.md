# A healthy leader handed over to a stale follower, which published a withdrawn snapshot

**Found by** a model that wrote none of the code, testing the [handover of a stale leader](stale-mount-blocks-publication.md). The pipeline had deleted the
marker of `hour-2`, and one follower's mount still showed it. The leader resigned to that follower after 18 s, and `hour-2` was published.

**Cause.** Views were ordered by modification time, and one peer's greater view was proof that the leader was stale. A deletion lowers such a view.

**Fix.** Views are compared only for equality. The leader hands over only if a majority of the configured replicas agree on another view, which is not empty.

**Limit.** If the mounts of a majority are stale in the same way, the leader hands over. [The workers prevent the publication](stale-majority-publishes-withdrawn-snapshot.md).

**Test.** The case `deleted_marker` of `test_only_the_leader_with_the_stale_mount_hands_over`, and `test_handover_requires_a_lasting_majority_with_the_snapshot`,
in `tests/nodes/coordinator/test_stale_mount.py`.

**Cost.** A stale leader stays while too few peers answer to form a majority without it.
