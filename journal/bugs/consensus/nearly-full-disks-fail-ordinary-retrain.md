# Nearly full disks failed a retrain of the usual size (partly open)

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. With 1.3 MB above `min_free_bytes` on
each replica, an hourly retrain failed, and stayed failed after space was freed.

**Cause.** The [fix for oversized records](oversized-record-keeps-all-replicas-unready.md) failed a retrain if a majority had room for their largest
blob but not for the upload. An ordinary upload has several blobs. If only a minority refused and another replica was dead, the same answer ended
one term after another.

**Fix.** A lack of space never fails a retrain. If a ready replica's refusal prevents a majority, the version is known to be unsaved, so the leader keeps
its term, reports the retrain as delayed with the sizes, and resumes it from its last saved round every 3 s. It can be cancelled meanwhile.
A comparison with the largest earlier upload was rejected: expiry deletes that evidence, and records vary in size.

**Tests.** `tests/storage/test_full_disks.py` and `tests/nodes/coordinator/test_delayed_commits.py`.

**Cost.** A record that will never fit holds up the queue until its retrain is cancelled. Each attempt computes a round again (not measured).
`tests/nodes/coordinator/test_oversized_records.py` is the expected failure.
