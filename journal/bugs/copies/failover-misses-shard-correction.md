# A failover lost the follow-up for a designated worker's correction

Found by a model that wrote none of the code, and reproduced with a real worker.

**Symptom.** A shard was corrected just before the publication, and the leader then failed. The model kept the earlier rows.

**Cause.** The new leader asked the designated workers as soon as its term began. It awaited only connected ones, so it finished without any listing.

**Fix.** The listing is repeated until every source has answered once, or the deadline passes. Nobody is asked while all outstanding sources are disconnected.

**Tests.** `test_new_leader_awaits_the_listing_of_a_worker_that_connects_later` in `tests/nodes/coordinator/test_correction_watch.py`.
