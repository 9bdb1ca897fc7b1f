# Bugs: tests

- [The fault harness joined a cancelled upload with the next message](harness-joins-cancelled-upload.md)
- [Shared test code](test-helpers.md)
- [Tests that changed with the fixes](changed-tests.md)
- [The fault checker counted a renewal's supplements as senders of Hessians](checker-counts-supplements-in-renewal.md)
- [A failed fault run discarded its recorded traffic](fault-suite-discards-traffic.md)
- [A worker that did not reconnect, a slow restart and a TLS error (not reproduced)](unexplained-events-under-load.md)
- [Tests that were weakened after they failed](weakened-tests.md)
- [Fault tests that changed in release 0.5.0](changed-tests-0-5.md)
- [The old queue's tests, ported to the state machine](control-test-successors.md)
- [The schedule's tests after the control state machine](schedule-test-successors.md)
- [A request during a rewrite was lost, and long cycles of names had no time](request-during-rewrite.md)
- [The other tests that release 0.5.0 deleted](other-test-successors.md)
- [Two hangs at a load of 100 on 32 cores](hangs-under-load.md)
- [A lasso problem converged by chance](lasso-seed-depends-on-rounding.md)
- [The fault checker reported P1 for retrains that had restarted](checker-misreads-restarted-attempts.md)
- [The fault checker reported the renewal of a model that lacked a suspended site](checker-reports-renewal-after-resumption.md)
- [The fault checker scored rejected id models on other hours](checker-scores-rejections-on-other-hours.md)
- [The test of a paused worker's stale allocation lost its preconditions](paused-worker-test-loses-its-preconditions.md)
- [Twenty checks had been weakened](restored-checks.md)
- [`grow_and_replace_replica` failed on a loaded machine](spare-replicas-start-their-own-cluster.md)
- [A test waited without end for a membership change that Raft had dropped](dropped-member-removal-hangs-test.md)
- [Full garbage collections paused the test processes](garbage-collections-pause-tests.md)
- [A test deployment could take a port that another test had reserved](port-pair-shares-a-reserved-port.md)
- [The throttling proxy doubled the latency of a frame's first TLS record](throttling-proxy-doubles-first-record-latency.md)
- [The breakpoint of the cancellation test stopped another commit](cancellation-breakpoint-stops-another-commit.md)
- [A test corrupted a chunk that was sometimes still in memory](corrupted-chunk-stays-in-memory.md)
- [A fault test expected a renewal's version in `latest`](catching-up-test-expects-renewal-in-latest.md)
- [A fault test armed its breakpoint after round 1 had closed](breakpoint-is-armed-after-round-one.md)
- [The test of 89% coverage read the status before the other shards had answered](coverage-test-reads-status-before-other-shards.md)
- [Seven fault tests needed a split on a worker that could have none](late-inventory-leaves-worker-without-splits.md)
- [A test took a retrain for interrupted while it saved a round](paused-retrain-commits-another-round.md)
- [A fault test read the age of the new model](reader-test-reads-age-of-new-model.md)
- [The site of a fault test lost its splits before it was killed](site-loses-its-splits-before-the-kill.md)
- [A fault test sent its request before the replica listened](stale-majority-test-reads-before-start.md)
- [A replica's follower repaired an entry before the test did](follower-repairs-entry-before-test.md)
- [A dashboard test read a move of round 1](move-test-reads-first-round.md)
- [Tests that changed in release 0.6.0](changed-tests-0-6.md)
