# A follower yielded a deleted model after the quorum's empty answer

**Found by** a model that wrote none of the code, testing the core under faults.

**Symptom.** A client with `allow_unconfirmed` held version 5. Version 9 was published, one follower's etcd member was paused, and the model was deleted. Both other replicas answered 204, and `follow_models` yielded version 9.

**Cause.** A 204 below the seen version makes the client try the other replicas, and it took any model that one of them sent, even an unconfirmed one. A poll that reached the isolated replica asked no other at all.

**Fix.** That read prefers a confirmed model, then a 204, which is always confirmed, and only then an unconfirmed model, in whichever order the replicas answer.
After a poll's unconfirmed answer the client asks every replica, and after a withdrawal its polls accept only confirmed answers.

**Failed attempt.** The preference alone left the polls, so the reproduction still failed.

**Test.** `test_follower_drops_an_isolated_replicas_model_that_the_quorum_has_deleted` in `tests/client/test_confirmation.py`.

**Cost.** After an unconfirmed answer, that read asks each other replica once, for up to `request_timeout_seconds` each. It happens only after an empty answer or a pruned file.
In two runs with two of three replicas paused, a follower got an unconfirmed version after 3 to 7.5 s instead of 0 to 4.5 s. After a deletion that it had seen, `get_model` raised after 9 s instead of 3,
and `wait_for_model` raised `UnavailableError`, as in any outage, where it had returned None.
