# Replicas that move while all are stopped never form a quorum (open)

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** With all replicas stopped, two of three were given new addresses and started on their disks. All stayed at 503, also with
`--force-recovery`. Nothing is lost: they start again at their former addresses, and a backup restores at the new ones.

**Cause.** etcd resumes with the peer URLs in its log, and changes them only through a quorum. Since a member [updates its own URL](moved-replica-keeps-majority-unready.md), one unmoved
replica often suffices: two moved of three started in 6 of 6 runs, and four of five in 5 of 6.

**Failed attempt.** The greatest log got a commit index equal to its last index, started with `--force-new-cluster`, and the others rejoined as learners. A script drove
three members of etcd 3.4.23. Version 2 had been confirmed by a and b, and c was behind.

| Fault while a is the only voter | Runs | Result |
|---|---|---|
| a is killed, and the procedure starts again | 3 | All have version 2 |
| a loses its disk before any other is emptied | 3 | All have version 2 |
| a loses its disk after b was emptied for its rejoin | 3 | **All have version 1** |
| The same, but the oldest log, that of c, is emptied first | 2 | All have version 2 |
| None, but a's database has a wrong value with a valid checksum | 2 | **All have the wrong value** |

The order of the rejoins removes the first loss. The second remains: the learners copy one database that no other has confirmed, and discard the two intact ones. The replicas
refuse to verify or serve from a single voter for that reason. Without the raised commit index, version 2 survived in 3 of 3 runs, presumably because the database had already applied it.

**Second attempt, not kept.** Once every replica had reported and all had moved, the one with the greatest log appended an update of each member's URL to its stopped log,
and marked the log as committed. All three voters and the comparison of their databases remain. The expected failure then passed in 5 of 5 runs, and so did the original reproduction.

It is not proven safe, because that disk calls entries committed that no majority has stored. If the former URLs still work, or the disk returns later as an old copy,
another leader can have put other entries at those indexes, and Raft acknowledges anything below a member's commit index without comparing it. Neither case was run.
The attempt also writes etcd's log format, ran only with 3.4.23, and does not cover a majority that moves beside an unmoved replica. The outage loses nothing, so it stays.

**Test.** `test_majority_that_moves_while_all_are_stopped_forms_a_quorum` in `tests/storage/consensus/test_moves.py` is an expected failure.
