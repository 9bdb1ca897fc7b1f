# A member that applied no entries was never replaced

**Found by** a model that wrote none of the code, testing replicas on real processes.

**Symptom.** After one bit of `consistent_index` was flipped, that member restarted seven times in 90 s, and an intact replica
stayed at 503 too.

**Cause.** The member acknowledged entries without applying them, and a start that times out is no defect. So it was selected
again, and the third replica waited for it to finish starting.

**Fix.** The intact member finds no majority for [its database](diverged-etcd-revision-elects-two-leaders.md), so the third starts
from its own disk. The damaged member times out, finds their quorum, and rejoins. Counting timeouts as defects was rejected: a
partition would then disqualify intact disks.

**Test.** The case `applied_index` of `test_damaged_database_among_the_first_members_is_outvoted`.

**Cost.** None beyond the comparison. In the original case all three replicas served after 12 s, in one run.
