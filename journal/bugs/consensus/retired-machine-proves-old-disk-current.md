# A moved replica's former machine reported in its place

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After a move, all replicas restarted, one on an old disk, and the former machine booted before the new one. Its report
completed the proof that every disk had reported, and version 12 rolled back to 7.

**Cause.** A replica follows a peer's move before it has the new configuration, so it adopted any caller's address while the known one
was silent. Nothing told the newer of two addresses from the older.

**Fix.** `replica replace` appends a `[[moves]]` table to the configuration, and a caller states how many its name has. One with fewer
than the receiver knows of is refused, so it neither reports nor learns enough to start. Addresses that are edited by hand have
equal counts, and are followed as before.

**Rejected on paper.** A counter in the replica's own table cannot be inserted into every TOML layout without rewriting the operator's
comments. The certificate's date orders two machines only for a replica that has seen both.

**Test.** `test_former_machine_does_not_take_the_name_of_a_stopped_replica` in `tests/storage/consensus/test_moves.py`.
`test_replica_replace_changes_only_that_replica` still compares the whole file, now with the appended table.

**Cost.** One configuration key, which 0.3.0 refuses.
