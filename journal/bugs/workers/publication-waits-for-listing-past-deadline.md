# A lost data root was reported as a missing marker

Found by a model that wrote none of the code, testing known faults. With the replica's root gone, a converged retrain
waited past its deadline, and blamed `_SUCCESS`.

**Cause.** A marker in an absent root looks like one that has not been written yet.

**Fix.** The reason names a local root that does not exist. The wait stays: without a listing, nothing shows that the
files are unchanged, and the deadline never overrides that. The retrain yields to others meanwhile, and publishes when
the root returns. The original case demands a final state within 45 s, so it still reports a failure, with the new
reason.

**Test.** `tests/nodes/coordinator/test_file_watcher.py`: `test_lost_root_is_named_instead_of_the_marker`.

**Cost.** One `stat` for each root after a listing that finds the snapshot incomplete. A lost mount that leaves an empty
directory still looks like a snapshot that has not been written.

**Second opinion.** A model that wrote none of the changes agrees that the case expects the wrong thing.
`deadline_seconds` limits the wait for slow data, and is no limit on a retrain, which must end only once its faults have ended.
Publishing would skip the listing that `FileWatcher.wait_until_confirmed` requires. Failing would discard a converged model.

The original case no longer reaches this wait: the leader cannot verify a worker's copies without the root, so no round
commits, and its set-up fails. With a manifest added, the retrain was delayed after 47 s with 4 rounds, named the absent root,
and published when the root returned. With the root in place, it published in 2 s. Each ran once.
