# A revert without a revision replaced a newer model

A model that wrote none of the code found it, testing the known faults. A proxy held a revert until its client had given up
and a newer hour was published, and then delivered it.

**Cause.** A write without `revision` was refused only if an earlier copy had been applied.

**Fix.** A first copy cannot be told from a new request. All that is known is that it was sent after the version that it
names was saved. So a revert, an override or a promotion needs `revision` if any later version has been published. So do a
retrain that would go back, and resuming a paused schedule. A revision above 2^53 is now a 400; it was a 500.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_delayed_first_copy_of_a_submission_undoes_nothing`.

**Cost.** A plain HTTP client must read `/readyz` before it reverts. The commands and `Client` already did.
