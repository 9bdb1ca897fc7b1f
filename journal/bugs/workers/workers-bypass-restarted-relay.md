# Workers bypassed a restarted relay until the id retrain ended

**Found by** a model that wrote none of the code, [running id models through throttled relays](../../measurements/id-relays-and-48-hours.md). Release 0.5.0 returned to the relay within the round.

**Symptom.** After their relay's restart, all 5 workers of a site stayed connected directly for the 6 remaining rounds. Each round downloaded 12.5 MB instead of 2.1 MB, and the retrain took 74 s,
against 38 s without the restart and 44 s in release 0.5.0. The model was correct.

**Cause.** [The fix of slow uploads](slow-uploads-are-repeated-as-stalls.md) ignores a relay's probe during a transfer, so as not to repeat that transfer. It assumed that the link is idle between rounds.
Direct workers saturate a slow link, so no probe met an idle one.

**Fix.** A worker on a direct link records the rounds that are open at such a probe. When all of them have ended, it returns to the relay, before it fetches the next request's vectors.
Another stall of the relay discards the record. Every retrain thus ends a round between two such returns, so an unstable relay cannot restart an upload indefinitely.

**Result.** In 2 of 2 runs of the same case, only the interrupted round was downloaded directly, and the retrain took 45 s. [The case of slow uploads](slow-uploads-are-repeated-as-stalls.md) still sends 27 MB, with no change of path.

**Still open.** Workers do not return to a relay of release 0.5.0 under an upgraded leader: 60 s instead of 41 s, in 2 of 2 runs. The inferred cause is that it drops the assignment's newer fields,
so that the two links' assignments never compare equal. No fix was tried, and `test_worker_returns_to_a_relay_that_drops_newer_fields` is an expected failure.

**Tests.** `tests/nodes/transport/test_relay_return.py`, and `test_worker_on_a_busy_direct_link_returns_to_its_relay_in_a_later_round` in `test_standby_paths.py`.

**Cost.** With concurrent retrains, the return waits for the longest round, and can repeat one transfer of each other retrain. That was not measured.
