# A repeated sweep advised a promotion that was refused

**Found by.** A model that wrote none of the code, testing the operator's tools.

**Symptom.** After the best candidate's promotion, the same sweep printed `model promote 12`, which failed: "version 12 is not a candidate".

**Cause.** A promoted candidate's retrain has the version of its published copy, and the report ignored the retrain's state.

**Fix.** For a promoted candidate, the report advises `model revert`.

**Test.** `test_repeated_sweep_advises_a_command_that_publishes_its_promoted_candidate` runs the printed command.

**Cost.** None.
