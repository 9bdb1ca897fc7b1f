# A starting replica reported an outdated log

**Found by** a model that wrote none of the code, testing replicas on real processes. [The start rule](../../decisions/start-rule.md) had listed it as a gap.

**Symptom.** A coordinator was paused while its etcd member started and acknowledged a version. The other holder returned on an
old disk. Two replicas then served an earlier version, and the number was used again.

**Cause.** The report of the phase STARTING held the log as it was before the start, and the others took it as proof that no
newer log existed.

**Fix.** In that phase the supervisor reads the write-ahead log again for each report, after the request has arrived. A write that
is committed later is on running members, and a replica that then returns on an old disk plans from newer reports. The reader
now stops at the end of the records instead of reading the whole preallocated segment.

**Rejected on paper.** Omitting the log from that report leaves the second starter without proof, so nothing starts. Binding the
report to the incarnations that the member saw voids it on every harmless restart, and two members that time out in turn void
each other's reports without end.

**Test.** `test_write_that_a_starting_member_acknowledged_survives_an_old_disk` in `tests/storage/consensus/test_majority.py`. Its first form
paused the coordinator before the other member had seen its report, so that no quorum formed; it now waits for both members.

**Cost.** One [read of the appended records](starting-replica-report-times-out-and-stalls-restart.md) for each report, only while a
member starts. No format changes.

**The original case.** It reverts without `revision`, which [is now refused](../control/delayed-plain-revert-replaces-newer-model.md), so its set-up
fails. It passed unchanged before that change, and passes since with the parameter added.
