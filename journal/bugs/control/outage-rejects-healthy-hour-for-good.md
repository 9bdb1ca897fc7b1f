# A healthy hour that was rejected during a worker's outage could not be trained again

**Found by** a model that wrote none of the code, testing workers' outages.

**Symptom.** The worker of a shard with half of the clicks was down, so the gate rejected the hour. After its return, a repeated request
only printed the old rejection, and `status` did not mention the shard. A partial candidate was likewise returned for every later request.

**Cause.** A retrain's id covers its files and settings, but not the data that was available. Only the partial model in service had follow-ups.

**Fix.** Repeating the request of a rejected retrain or a candidate that lacked data starts a follow-up. It passes the checks of a new
request, so it undoes no revert, cancellation or later hour. It has a new id, so an override of the old id still names the model that the
operator saw. `status` names the missing shards, and says to submit the snapshot once they have returned.

**Test.** `tests/nodes/coordinator/test_unpublished_partials.py`.

**Cost.** While the data is missing, each repetition trains again. Neither the schedule nor the cluster starts this follow-up: the watch for
returning data depends on the partial model being in service.
