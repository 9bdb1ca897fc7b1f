# A leader whose clock was behind published an earlier hour of recurring names

**Found by** the model that had fixed [a clock that was ahead](clock-ahead-publication-stops-schedule.md), as that fix's cost. Under `hour-%H`, with
`hour-10` in service, a leader whose clock was two hours behind published `hour-08`, which the schedule had skipped.

**Cause.** A due time below the time in service was taken as proof of an earlier clock that was ahead, if its name had to wait for new files. The stored
state and one clock are the same in both cases.

**Fix.** Each replica reads its peers' clocks once a second, from the `Date` header of their responses, which release 0.5.0 sends too. The time in service
is lowered only if a majority with at least one peer agrees with the leader, or if the due name is the one in service, whose next files are newer by either
clock. A leader that a majority contradicts resigns before it fires a due time.

**Limit.** If the clocks of a majority are wrong together, no replica can tell: their clocks and the stored state are the same as when those clocks are right, and an earlier
leader's was ahead. Refusing there stops a healthy schedule. `test_majority_whose_clocks_are_behind_publishes_no_skipped_hour` in `tests/control/test_known_issues.py` is an expected failure.

**Test.** `test_leader_whose_clock_is_behind_does_not_publish_an_hour_that_was_skipped` in `tests/control/test_recurring_names.py`, and
`tests/nodes/coordinator/test_peer_clocks.py`.

**Cost.** One small request a second from each replica to each peer (not measured). A single replica [needs its workers' clocks](clock-ahead-publication-stops-schedule.md) instead.
