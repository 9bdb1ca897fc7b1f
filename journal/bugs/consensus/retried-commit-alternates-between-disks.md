# Two disks with room for 1.8 records never saved the round

**Found by** a model that wrote none of the code, reproducing a known issue on small disks while one replica was down. The two disks accepted the
round's retries in turn, and the retrain stayed delayed.

**Cause.** A replica checked its free space while it still held the previous attempt, and deleted that only after the refusal.

**Fix.** Before it refuses an upload, a replica deletes every unreferenced blob of earlier uploads. That collection fails the commit in flight, which sends
its blobs again, so an intact blob that is already present now needs no room.

**Test.** `test_retry_is_saved_once_both_live_disks_have_room_for_its_record` in `tests/storage/test_commit_retries.py`, whose expected failure now passes.

**Cost.** One garbage collection for each refused upload, and a second transfer of the commit if it deletes something (not measured).
