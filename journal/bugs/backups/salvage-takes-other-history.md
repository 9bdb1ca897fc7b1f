# `backup --skip-damaged` of several disks copied an abandoned history

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** One disk preceded a restore, and the other's first entry after that restore was damaged. The backup followed the old disk, lost an intact published version, and passed its audit.

**Cause.** Each disk's head was compared only with the chain that the copy had followed.

**Fix.** Each head is first compared with the digest that the longest disk has for that version. The backup is refused, and asks for one data directory.

**Test.** `test_salvage_does_not_follow_a_shorter_history` in `tests/storage/test_repair.py`.

**Cost.** One read for each disk. If the entry that has that digest is damaged too, the comparison is not made, and the bug remains.
`test_salvage_with_two_damaged_entries_does_not_follow_a_shorter_history` is that expected failure.

**Closed** by [cluster identity and proven backups](../../decisions/cluster-identity.md).
