# A new leader's lagging mirror undid a correction

Found by a model that wrote none of the code, and reproduced with a real worker.

**Symptom.** After a failover within the deadline, a follow-up replaced the model of the corrected files by one of the earlier files.

**Cause.** A new leader repeats the listing after a publication, and took any difference for a correction.

**Fix.** For a publication of an earlier leader, a changed snapshot must have a change time at least as late as the sealed one's last.
A commit that records each finished listing would narrow the case further, but costs a write for every publication. Object stores have no change times, and need no mirror.

**Tests.** `test_new_leader_takes_only_newer_files_for_a_correction` in `tests/nodes/coordinator/test_correction_watch.py`.
