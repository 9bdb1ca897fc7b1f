# A relay that was cut from the leader prevented the handover

Found by a model that wrote none of the code, testing sites. With `worker.direct_fallback = false`, a retrain stayed
delayed while a site's relay reached only the followers.

**Cause.** The relay disconnects its workers so that they take another path. They had none, so the followers lost them
too, and no replica reached more workers than the leader.

**Fix.** A worker that has had no connection for 2 s says so in its handshake, and a relay with a majority of the
replicas then accepts and keeps it. The followers count it, and [the leader
resigns](leader-omits-worker-that-peers-reach.md). The worker closes such a connection when another opens, unless it
leads to the leader.

**Test.** `tests/nodes/relay/test_relay.py`:
`test_relay_cut_off_from_the_leader_keeps_a_worker_only_while_that_has_no_other_path`.

**Cost.** A new parameter in the handshake. The time until the handover was not measured.
