# A request that release 0.5.0 cannot decode stopped that release's replicas and workers

**Found by** a model that wrote none of the code, testing the upgrade.

**Symptom.** An upgraded leader accepted `ts >= TIMESTAMP '2027-03-01 07:00:00 UTC'`, `TEXT '007'` or a warm start of format 6. The replicas of 0.5.0 then answered 500 to
`/readyz`, also after that retrain had ended. Workers of 0.5.0 closed their connections repeatedly, so no other model was retrained either.

**Cause.** Release 0.5.0 validates `where` and a model's format in every decode, and the leader did not consider who decodes a request.

**Fix.** `legacy/mixed_releases.py` finds the conditions that 0.5.0 refuses or parses differently, and the warm starts that it refuses.

- While the `cluster_version` is 1, `LeaderTerm` stores no such request. A client gets 409, and a schedule reports the cause and waits.
- A retrain with such a condition fails before its assignment is sent if a worker or a relay of 0.5.0 is connected, and at once if one connects later.
- A quoted literal without `TIMESTAMP`, which the first version of this fix missed, counts if the leader finds its column to hold times. If the leader cannot read a file,
  it counts only if 0.5.0 would read it as another time. Otherwise that release's workers report an error, and refusing would stop every `month = '2027-03'` on text.
- Such a preload is not sent to them.

Rewriting the condition was rejected, because its text is part of the retrain's id and of the model.

**Test.** `tests/nodes/coordinator/test_mixed_release_requests.py`. `tests/upgrade/test_stored_requests.py` compares the check with the syntax trees that 3fc2f09b gave for about 650 conditions.

**Cost.** A new cluster refuses these requests too until all its replicas have been reachable once. One worker of 0.5.0 fails such a retrain, although the others could finish it. Time: not measured.
