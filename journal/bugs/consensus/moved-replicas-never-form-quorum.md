# Replicas that move while all are stopped never form a quorum (open)

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** With all replicas stopped, two of three were given new addresses and started on their disks. All stayed at 503, also with
`--force-recovery`. Nothing is lost: they start again at their former addresses, and a backup restores at the new ones.

**Cause.** etcd resumes with the peer URLs in its log, and changes them only through a quorum. Since a member [updates its own URL](moved-replica-keeps-majority-unready.md), one unmoved
replica often suffices: two moved of three started in 6 of 6 runs, and four of five in 5 of 6.

**Considered, not built.** `--force-new-cluster` on the newest log drops the entries that it does not know to be committed, which can
include a confirmed write. Rewriting the URLs in the log, the snapshot and the database depends on each etcd release's layout.

**Test.** `test_majority_that_moves_while_all_are_stopped_forms_a_quorum` in `tests/storage/consensus/test_moves.py` is an expected failure.
