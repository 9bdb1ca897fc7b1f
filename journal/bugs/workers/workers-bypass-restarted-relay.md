# Workers bypass a restarted relay until the id retrain ends (open)

**Found by** a model that wrote none of the code, [running id models through throttled relays](../../measurements/id-relays-and-48-hours.md). Release 0.5.0 returned to the relay within the round.

**Symptom.** After their relay's restart, all 5 workers of a site stayed connected directly for the 6 remaining rounds. Each round downloaded 12.5 MB instead of 2.1 MB, and the retrain took 74 s,
against 38 s without the restart and 44 s in release 0.5.0. The model was correct. With more workers, the delay may exceed the deadline (not run).

**Cause, inferred.** `_must_stay_active` ignores a relay's probe during a transfer, so as not to repeat that transfer. Direct workers saturate a slow link, so no probe meets an idle one.

**Not tried.** Returning at a round's boundary, which would repeat no transfer.

**Test.** `test_worker_on_a_busy_direct_link_returns_to_its_relay_in_a_later_round` in `tests/nodes/transport/test_standby_paths.py` is an expected failure. It simulates the busy link.
