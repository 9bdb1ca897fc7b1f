# Stopping all replicas during a membership change can need an operator (open)

**Found by** the membership model, whose [results](../../decisions/eviction.md#the-model) call these cases interrupted or stuck.

**Symptom.** After all replicas stop during a rejoin, an eviction or `replica apply`, no quorum starts without a forced recovery. The model loses no version in those cases.

**Cause.** The disks disagree on the voters. In a growth to four, two logs that precede the fourth promotion are a quorum of three voters, so the start rule cannot start them.

**Failed attempt, in the model only.** The start rule was given the intended change, as if a majority had recorded it first. Once every replica had reported, it finished the change:

- **A** ignores the log of a member that the change removes, lets the greatest log treat its last entry as committed, and starts older logs empty.
- **B** is A, but only if a remaining log has every write that preceded the change.
- **C** is B, but keeps the older logs.

Each cell has the interrupted cases, and then those that can lose a confirmed write.

| Scenario | Cases | As built | A | B | C |
|---|---|---|---|---|---|
| abc: add d | 295 | 41, 0 | 37, 0 | 37, 0 | 37, 0 |
| abc: evict c, admit c, evict c, admit c | 1,585 | 99, 0 | 9, **32** | 33, 0 | 33, 0 |
| abc: admit b, evict c, admit c, evict a | 3,461 | 273, 0 | 119, **12** | 131, 0 | 131, 0 |
| abcd: drop d, evict c | 5,693 | 475, 0 | 78, **258** | 270, 0 | 270, 0 |
| abc: evict c, admit c, add d | 2,175 | 244, 0 | 224, **9** | 224, **9** | 208, 0 |
| abc: add d, add e | 8,477 | 379, 0 | 319, **78** | 319, **78** | Not run |
| abc: evict c, admit c, add d, add e | 52,744 | 2,511, 0 | Not run | Not run | 2,417, 0 |

No run has a settled case that is stuck. The model once had 186 in the last scenario, and the rule as built has none of them.

C loses nothing in the model, but leaves a third to 96% of the interrupted cases, and the test below would still fail. A record of the intent does not change how a member
counts votes: it uses the membership in its own log, so older logs still form a quorum of their own. C also needs a new stored record and writes to etcd's log, and the model has one Raft term,
so it cannot show what a raised commit index does in a second one. It was not built.

**Test.** `test_no_restart_during_a_change_of_the_replica_set_needs_an_operator` in `tests/storage/consensus/test_planning.py` is an expected failure.
