# A damaged entry was repaired from another history

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** A replica returned with a disk from before a restore. Another replica with a damaged entry copied that disk's entry of the same version, and served it.

**Cause.** `Archive.read_entry` checked only the version of a peer's entry. Blobs are named by their digests, but entry files are not.

**Fix.** The digest comes from the entry's child, or from the index state. If the child is damaged too, a later intact entry gives the digest that the peer's chain must have.

A first version needed the peer's entry of exactly that version, and so refused a repair if every replica had lost it. Its child now suffices.

**Open.** An entry that was wrongly repaired earlier stays, because reads and the scrub check no parent digest. A repair is still refused if every peer has
lost both entries that have the known digest, for which `test_entry_is_repaired_despite_overlapping_damage` is an expected failure.

**Tests.** `test_entry_is_repaired_only_from_the_same_history`, `test_entry_is_repaired_although_no_replica_has_its_child` and the expected failure
`test_stored_entry_of_another_history_is_replaced` in `tests/storage/test_repair.py`.

**Cost.** One more local read for each repair. If consecutive entries are damaged, the peer needs an intact entry at or above the last of them.

**Closed** by [cluster identity and proven backups](../../decisions/cluster-identity.md).
