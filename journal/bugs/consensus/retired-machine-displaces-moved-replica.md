# A former machine took its replica's name back

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** When a moved replica restarted, the others adopted its repaired former machine. The configured replica stayed at 503,
and `status` reported no problem.

**Cause, fix, test and cost.** Those of [the rollback by a former machine](retired-machine-proves-old-disk-current.md). The test covers
replicas that have the new configuration, and ones that have only followed the move.
