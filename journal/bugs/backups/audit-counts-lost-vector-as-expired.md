# The audit counted a lost vector as expired

**Found by** a model that wrote none of the code, reading it. With a vector of the newest id round deleted, the audit passed and counted the round as past retention, so P5 went unchecked without notice.

**Cause.** Each replica expires vectors under its own limit and recorded neither that nor their arrival, so the audit could not tell why one was absent.

**Fix.** `history/state` has `vector_ranges`, the versions whose vectors the replica had when it indexed them, and `expired_vector_version`, which is raised when the limit deletes some.
If a replica received a round's vectors and has not expired them, and one is on no audited disk, the audit exits 1 after its other checks.
Rounds whose vectors no audited disk is known to have received, as in a backup, are counted as `unavailable_count`, with a line that P5 is unchecked. So are those that an earlier release indexed, because it recorded neither field.
So is a round that names a vector which the limit had deleted before the round was indexed; that needs a limit below one round's vectors.

Vectors are still neither repaired nor backed up. P2 covers versions, and a version's coefficient file is both. A new leader without the vectors starts the retrain again.

**Test.** `tests/ids/test_vector_audit.py`: a loss on one and on every disk, a backup, and a loss beside the size limit.

**Cost.** Two optional fields in `history/state`, which earlier releases ignore. One `stat` for each vector of an indexed round. Not measured.
