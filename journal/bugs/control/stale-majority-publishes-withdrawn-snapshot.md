# A leader whose mount was stale published a snapshot whose marker had been deleted

**Found by** a model that wrote none of the code, testing the [handover by a majority](stale-follower-publishes-withdrawn-snapshot.md). Both followers' mounts
still showed the deleted marker of `hour-2`. The healthy leader resigned, and its successor published `hour-2`, although the worker saw no marker.

**Cause.** Only the leader looked for markers. A pool's workers read a shared root by the leader's listing, so any leader with a stale mount did the same.

**Fix.** Each check of a retrain's files on a mounted root also asks up to 15 workers of each root for the markers of the window. The publication waits while
more of them have a snapshot's files without its marker than with it. A worker with `--data-directory`, with at most half of 9 sampled files, or with a
storage that hangs abstains. The handover is unchanged, so [a stale leader](stale-mount-blocks-publication.md) still resigns.

**Failed attempt.** The check also ran while a retrain waited for its snapshot. Workers answer only under an assignment, so such retrains never started.

**Limits.** If the workers' mounts are stale too, no node has another view. Workers of release 0.5.0 abstain. So do workers that no longer have the
directory, as a stale worker does not have it yet; they can then contribute only rows that they have preloaded. If all abstain, [the replicas decide](abstaining-workers-let-stale-leader-publish.md).

**Test.** `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** One round trip for each check, and one lookup for each snapshot on each asked worker (not measured). A publication waits until a
connected worker has answered. A complete copy at the root's path needs its marker, unless its worker has `--data-directory`.
