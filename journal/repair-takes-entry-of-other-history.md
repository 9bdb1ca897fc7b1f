# A damaged entry was repaired from another history

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** A replica returned with a disk from before a restore. Another replica with a damaged entry copied that disk's entry of the same version, and served it.

**Cause.** `Archive.read_entry` checked only the version of a peer's entry. Blobs are named by their digests, but entry files are not.

**Fix.** The digest comes from the entry's child, or from the index state. If the child is damaged too, a later intact entry gives the digest that the peer's chain must have.

**Test.** `test_entry_is_repaired_only_from_the_same_history` in `tests/history/test_repair.py`.

**Cost.** One more local read for each repair. If consecutive entries are damaged, the peer needs an intact entry at or above the last of them.
