# A worker that was restarted with another site or shard was never used

**Found by** a model that wrote none of the code, reading `training/retrain/members.py`. Another model reproduced it with `site_roots`. A worker had the wrong
`--site`, so the retrain was delayed at 75%. After a restart with the correct site, `status` listed the worker there, but the retrain
stayed delayed. A credential that was issued again for another shard had the same effect, and a partial model got no follow-up.
A pool's worker that returned with a credential for another site still got its former site's files. It could read them, and the model had the right rows.

**Cause.** A retrain kept the site and the shard that a name had at its first connection. It rejected the new inventory as `unauthorized`, without end.

**Fix.** If a known name connects with another site or shard, the leader discards the state machine, and resumes from the last saved round, as after a yield.
The probe for returned data starts again too.

**Rejected on paper.** Changing the worker's site in place leaves it among the readers of its former site, and keeps its allocation and the verdicts on its copies.

**Test.** `tests/nodes/coordinator/test_worker_identity.py`.

**Cost.** Each such change repeats the inventories and the open round, and restarts the timeouts for missing data (not measured). No format or message changes.
