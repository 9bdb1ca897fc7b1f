# A follow-up that gets a new id and loses coverage is not repeated (open)

**Found by** a model that wrote none of the code, testing follow-ups. A window of 2 was published with a coverage of 97%. A worker with 6% of the rows then stopped,
and a file of the older hour was corrected. The automatic follow-up continued under a new id, and failed with a coverage of 91%. All workers returned, but nothing
started within 30 s, so the partial model of the uncorrected rows stayed in service.

**Cause.** `_may_repeat` in `nodes/coordinator/follow_up.py` reads the record of the partial retrain's `follow_up_id`. That record has become an alias with a
`resolved_id`, and its state is not `FAILED`.

**85a44dc** does not repeat it either: it publishes the model with 91%, and stops there.

**No fix has been tried.** From the code, one that only follows the alias may loop, because `wait_for_return` returns at once while the files differ from the
partial retrain's input.

**Test.** `test_follow_up_that_loses_coverage_is_repeated` in `tests/coordinator/test_follow_up.py` is an expected failure, and passes without the correction.
