# A worker's state lagged by 25 s in both directions

**Found by.** A model that wrote none of the code, using the dashboard in a browser.

**Symptom.** A worker that resumed after a cancelled retrain stayed unresponsive for 25 s, and one that froze between retrains
stayed connected for as long.

**Cause.** Only a retrain's messages counted as evidence. Heartbeats served only to close the connection.

**Fix.** A worker is unresponsive once a heartbeat is missing on all its routes, and any frame after a retrain's end refutes that
retrain's verdict. A relay reports both events with the new message `WorkerLiveness`. Scheduling does not use it.

**Test.** `test_worker_that_stops_between_retrains_is_unresponsive_until_it_resumes` and
`test_worker_that_resumes_after_a_cancelled_retrain_is_responsive`, each with and without relays.

**Cost.** A new message from relays, sent only for a silent or resuming worker. Detection still takes 7.5 s after the last
heartbeat, or up to 12.5 s through a relay.
