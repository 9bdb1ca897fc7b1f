# After a lost probe, a relay withheld every request from a worker

Found by a model that wrote none of the code, testing rounds. A worker connected while one of its relay's upstream connections stalled for 4 s.
Two concurrent retrains then stayed `delayed`, with "only silent workers".

**Cause.** A relay withholds a new subscriber's requests until the leader has echoed a probe, and sent that probe once. The echo was dropped
because it came over a link that was no longer followed. Only the end of all assignments cleared the state.

**Fix.** The relay repeats the probe every 0.5 s while the worker is subscribed and its echo is missing.

**Test.** `test_request_reaches_a_new_worker_whose_probes_are_lost` in `tests/nodes/relay/test_lagging_relay.py`.

**Cost.** Two small messages a second for each such worker; not measured.
