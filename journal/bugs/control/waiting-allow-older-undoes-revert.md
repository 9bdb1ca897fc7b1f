# A waiting request with `allow_older` undid a later revert

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A repetition with `allow_older` waited for its snapshot's marker while an operator reverted that snapshot's model. Once the marker returned, it published the same data again.

**Cause.** A revert ends the repetitions of the replaced retrain, but a waiting one has no files to compare. Admission then took its `allow_older` for permission to undo the revert.

**Fix.** A republication withdraws that permission from a waiting request, unless its snapshot is newer than all that have been in service. Corrected files still run,
and a repetition after the revert gives the permission again. Independent reviews found four gaps in the first version, which are closed: it also took the order of a
wrapping name from a due retrain, a [delayed revert](delayed-revert-undoes-later-allow-older.md) could apply it, a repeated revert did not, and the search for expired records used the stored permission.

**Test.** `test_waiting_allow_older_does_not_undo_a_later_revert` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Open.** A request that merges into a due retrain of wrapping names keeps the schedule's permission, since withdrawing it failed healthy hours. A repeated revert
does not end a runnable repetition. The same file has an expected failure for each.

**Cost.** Such a request is refused as older if a newer snapshot is queued or published before its files appear. That also hits a skipped snapshot
that was never published, for which `test_revert_keeps_the_allow_older_of_a_skipped_snapshot` is an expected failure.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
