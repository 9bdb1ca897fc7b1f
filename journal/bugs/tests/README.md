# Bugs: tests

- [Shared test code](test-helpers.md)
- [Tests that changed with the fixes](changed-tests.md)
- [The fault checker counted a renewal's supplements as senders of Hessians](checker-counts-supplements-in-renewal.md)
- [A failed fault run discarded its recorded traffic](fault-suite-discards-traffic.md)
- [Tests that were weakened after they failed](weakened-tests.md)
- [Fault tests that changed in release 0.5.0](changed-tests-0-5.md)
- [The old queue's tests, ported to the state machine](control-test-successors.md)
- [The schedule's tests after the control state machine](schedule-test-successors.md)
- [A request during a rewrite was lost, and long cycles of names had no time](request-during-rewrite.md)
- [The other tests that release 0.5.0 deleted](other-test-successors.md)
- [Two hangs under load](hangs-under-load.md)
- [A lasso problem converged by chance](lasso-seed-depends-on-rounding.md)
