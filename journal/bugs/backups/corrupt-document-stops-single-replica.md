# One corrupt document stopped a single replica

Found by a review, and reproduced by a model that wrote none of the code, testing membership.

**Symptom.** After one flipped bit in the stopped replica's control state, it answered 503 for intact versions. Its rebuild dropped the queue, the schedules and the verdicts.

**Cause.** Documents are repaired from peers, or from the memory of a running process. A single replica that starts has neither.

**Fix.** A replica without peers keeps a second copy of the current root and documents in `history/spare`, and repairs from it. Both copies are synced before the commit.

**Failed attempt.** The second copy was first written after the commit, without a sync. A power loss and a corrupt first copy together then still needed a rebuild.

**Rejected, on paper.** Falling back to the previous root would undo an acknowledged write. Serving versions without the control state would still lose the queue.

**Test.** `tests/storage/test_spare_documents.py`.

**Cost.** A single replica writes and syncs each changed document twice; not measured by itself. On a full disk it commits without the second copy.
