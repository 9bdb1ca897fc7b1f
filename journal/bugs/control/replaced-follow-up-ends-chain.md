# A follow-up that gets a new id and loses coverage is not repeated

**Found by** a model that wrote none of the code, testing follow-ups. A window of 2 was published with a coverage of 97%. A worker with 6% of the rows then stopped,
and a file of the older hour was corrected. The automatic follow-up continued under a new id, and failed with a coverage of 91%. All workers returned, but nothing
started within 30 s, so the partial model of the uncorrected rows stayed in service.

**Cause.** `_may_repeat` in `nodes/coordinator/follow_up.py` read the record of the partial retrain's `follow_up_id`. That record had become an alias with a
`resolved_id`, and its state was not `FAILED`.

**Fix.** The aliases are followed to the failed record. The watch then probes the current files, and only if they have the id of that record. So the change that
the follow-up has already seen starts no other, and a repetition needs more readable data in the very window that failed, or a further change. It passes the gate
and the coverage check like the first.

**Failed attempt.** Only following the alias loops, because `wait_for_return` returns at once while the files differ from the partial retrain's input.

**Tests.** `test_follow_up_that_loses_coverage_is_repeated` and the next test in `tests/nodes/coordinator/test_follow_up.py`.

**Cost.** One listing of the window at each start of such a watch. No format changes.

**Still open.** The follow-up is not repeated if it skipped a damaged or unfit snapshot, or if the files change again while no watch runs, as during another
retrain. A failed follow-up's input is deleted, so its window cannot be listed again. A probe of the longer window could report a gain that the shorter
one lacks, and loop. The last test of that file is an expected failure.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
