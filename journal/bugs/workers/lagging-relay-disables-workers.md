# A relay that lagged by under a second disabled healthy workers

Found by a model that wrote none of the code, testing summaries. After 10 s with 0.8 s of delay on two relays' links, a retrain stayed `delayed`:
"worker 'shard-2' sent a contribution that was rejected as malformed".

**Cause.** A worker repeated its answer through its standby relay. That relay lacked the request, took the answer for a late one, and forwarded
it without its Hessian. The leader rejected it as malformed, which disables a worker until it reconnects.

**Fix.** A relay removes the sums only if it has the request of a later round or epoch. Otherwise it keeps each worker's latest answers
until the request arrives, or rejects them as `not_leader` if it lacks the assignment too. The leader rejects a missing Hessian as
`not_leader`, as it did missing id sums, because a relay of release 0.5.0 still removes it.

**Test.** `tests/nodes/relay/test_lagging_relay.py`, and `test_a_hessian_sum_is_counted_whole_and_for_one_site` in `tests/training/test_replay.py`,
which expected `malformed`.

**Cost.** A relay may hold one more answer for each worker and retrain. The leader does not count the rejection of an answer with sums that
reaches a relay after its retrain has ended.
