# A new leader runs each of a model's retrains several times at once

Found by a model that wrote none of the code, testing clients' requests under faults.

**Symptom.** A model had N unfinished retrains when a leader was elected, after a failover or a plain restart. For the whole
term, each of its retrains had N runners. Rounds were committed as 1, 1, 2, 2, 3, which breaks P1, and `audit` failed from
that version on, also on backups.

**Cause.** The leader listed one target for each unfinished retrain. `LeaderTerm.run_for_each` started a task for each
duplicate and kept only the last. Nothing at the commit compared a round with its attempt's last one.

**Fix.** `run_for_each` starts one task for each distinct key. Independently, `CommitRound` carries the version of the last
round that its runner knows, and `check_round_order` refuses it unless that is the stored one, the attempt is unfinished,
and the round's number is the next one or 1. A runner restarts at round 1 if its checkpoint is unreadable. A refused runner
ends, and the attempt continues from its last saved round.

**Test.** `tests/nodes/coordinator/test_round_order.py`.

**Cost.** Three comparisons for each commit; not measured. No stored format changes.
