# Fault tests that changed in release 0.5.0

A model that wrote none of the changes compared the fault tests, their checkers and the acceptance rules with those of f22f192.

| Change | Verdict | Repair |
|---|---|---|
| `check_fencing`, unchanged | Wrong: a follow-up has its retrain's id, so its requests under a new leader made every round of the partial model look stale | A request is exempt only if its attempt follows one that ended with missing data. Comparing only equal attempts would miss a stale commit after a revert. `test_p1_follow_up_under_a_new_leader_has_rounds_of_its_own` runs the case |
| `_check_outcomes`, `_check_sequence` | Required by stable ids, but any publication could follow a partial one | A follow-up must not lower the coverage |
| The breakpoints in `stages.py` | As strict: they still stop in a version's commit. No staged fault stops in a commit without a version | |
| `training_data.py`, `recomputation.py` | Required by column origins, with the same tolerances | |
| `test_changing_copies.py`, a standby without a root | Required, because the designated worker's disk is now the authority. Weaker: that worker is valid throughout, so the damaged copies need not be read | A new test damages the standby's copies while it is the only reader, across a failover |
| `test_round_that_cannot_reach_a_majority_is_delayed_and_retried` | Required, because a submission needs the archive's majority. Weaker: the failing commit could be the attempt's start instead of a round | A confirmed write precedes the fault |
| `test_damaged_checkpoint_does_not_disable_the_gate` | Stricter outcome, but it dropped the first healthy hour | That hour is back |
| The rest of `tests/storage` and `tests/storage/consensus` | As strict, or changed by a rule in the changelog | |
| Acceptance, `published_once` and `outcomes_final` | Required by stable ids. As strict for complete models. A partial model that is forgotten and trained again looks like a follow-up | |
| Acceptance, `submissions_idempotent` and `schedule_fires_once` | Stricter: the exceptions for changed ids and late snapshots are gone | |

[other-test-successors.md](other-test-successors.md) covers the deleted tests.
