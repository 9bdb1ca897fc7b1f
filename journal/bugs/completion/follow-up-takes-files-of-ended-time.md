# A follow-up published the files of a cancelled retrain (partly open)

**Found by** a model that wrote none of the code, testing recurring names on real processes.

**Symptom.** A partial model of `latest` was in service, within its deadline. The next time was requested, its files arrived, and an operator cancelled its retrain.
The earlier time's follow-up then published exactly those files. If the gate had rejected them, the follow-up was rejected too, so the retrain in service reported `rejected`.

**Cause.** `find_next_cycle` considered only unfinished retrains, and no follow-up starts while the later one is runnable.

**Fix.** A follow-up that nobody requested takes no other files under its name once a later time has been requested, whatever became of that retrain, and even if its own request had `allow_older`.
It restores the published result. The name's record would not show the later time, because a cancellation returns it to the earlier one.

**Cost.** After a later time was requested by mistake and cancelled, a correction of the partial snapshot, or its late file, needs a request. Unchanged files still get their follow-up.

**On workers' disks**, a second model found that the follow-up still published those files, because the snapshot's key does not depend on them. There, a partial model now gets no follow-up once a later time
of its name has been requested, even if no file has changed. Treating the follow-up's listing as changed passed its unit test, but not the reproduction, because the runner reports no unchanged listing (inferred).

**Still open.** A follow-up on workers' disks that is already running publishes the later time's files if the root's marker is absent when that time is requested. The same change of the comparison
left 2 of 3 such runs wrong, and was not kept. `test_running_follow_up_without_a_root_ends_at_its_next_listing_after_a_later_time` is an expected failure for the control state's part.

**Tests.** `test_follow_up_leaves_the_files_of_a_later_time_that_has_ended` and the three after it, in `tests/control/test_recurring_names.py`.
