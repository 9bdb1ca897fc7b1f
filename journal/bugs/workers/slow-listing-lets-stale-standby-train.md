# A standby's stale copy was trained on while the primary was still listing its disk

**Found by** a model that wrote none of the code, testing the verification of copies. Without a root or a manifest, a primary whose listing
took over 10 s was not compared with its standby, and the standby's other rows were published.

**Cause.** An agreement needs every connected holder, but a worker is known as a holder only from its inventory. That was awaited for
`minor_timeout_seconds`, although a slow hash or a slow read gets `straggler_timeout_seconds`.

**Fix.** No round closes for the straggler timeout while a connected worker without an inventory may hold a file whose only authority is
another worker's copy. The wait ends at the retrain's deadline, because a yield reconnects the workers and would restart it.

**What no fix can do.** A primary that stays silent for longer is as unavailable as a dead one, and a standby exists to take over then. A stale
and a current standby send the same messages, so only a manifest or a root can tell them apart. Waiting without an end would let one hung disk
stop every hour.

**Test.** `test_slow_listing_is_awaited_until_the_straggler_timeout_if_it_may_contradict_a_standby` and the test after it, in
`tests/nodes/coordinator/test_shard_files.py`, and `test_stale_standby_is_not_trained_on_while_the_primary_lists_slowly` on real processes.
The test after that one, in `tests/nodes/coordinator/test_standby_verification.py`, is the expected failure for a dead primary.

**Cost.** Without a root or a manifest's hashes, a hung listing delays a retrain by 120 s instead of 10 s, if a standby or a pool could replace that worker.
An independent review measured that in every hour while one disk of a pool hangs. Remembering the timeout would hide a disk that has since become merely slow.

**Closed** by [shard registrations](../../decisions/shard-registrations.md): a standby no longer defines a shard, whatever its primary does.
