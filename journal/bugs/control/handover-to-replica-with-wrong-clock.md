# The leadership was handed repeatedly to a replica with a wrong clock

**Found by** a model that wrote none of the code, reading the [resignation for a wrong clock](clock-behind-publishes-earlier-hour.md). One follower's clock was
an hour ahead, and one worker reached only that follower. Each leader handed over to it, and it resigned at its schedule's first step.

**Cause.** The choice of a successor ignored the rule by which that successor resigns.

**Fix.** A replica reports `has_wrong_clock` with its reachability, by the same rule, and is then no successor.

**Test.** `test_peer_with_a_wrong_clock_is_no_successor` in `tests/nodes/coordinator/test_handover.py`, and
`test_replica_reports_a_clock_with_which_it_would_resign` in `tests/nodes/coordinator/test_peer_clocks.py`.

**Cost.** One optional field in the peers' protocol (not measured).
