# A pause of a worker's disk cost its rows after 15 s

A model that wrote none of the code found it, testing storage faults. A file with 4.2% of the rows, on a worker's own disk,
answered after 25 s. The model was published without it after 15 s. Release 0.3.0 waited, so this bug was never released.

**Cause.** The fingerprint cache reports a read that has stalled for 10 s, so that it delays neither the plan nor the other
copies. The leader could not tell that from a failed read. The split had no reader, and got only `disconnect_grace_seconds`.
The same held when the leader's own read of the root's file stalled.

**Fix.** A result and a worker's report say whether the read has stalled. The copy still delays no other, but its split counts
as silent and gets the whole straggler timeout, as a hung file in shared storage does.

**Tests.** `test_stalled_read_is_awaited_as_silent_and_a_failed_one_is_not` in `tests/nodes/coordinator/test_copy_check.py`, and
`test_hung_and_failed_reads_cost_only_their_files_and_are_tried_again` in `tests/nodes/worker/test_verification.py`.

**Cost.** `ShardFingerprints` has a new field. A sole copy that hangs forever delays the model by about 130 s instead of 15 s
(from the timeouts, not measured). The reproduction publishes all rows after 25 s.
