# A cluster's backtest ignored the configured pattern

A model that wrote none of the code found it, following an advertising team's workflow. With `schedule.snapshot_pattern = "%d-%m-%Y"`, a
backtest refused the name `30-12-2026`, which `retrain` and `sweep` accepted.

**Cause.** `GET /v1/snapshots` knew only the query's pattern.

**Fix.** The request has a `model`. The patterns of its schedules, and then that of its series, precede a derived one.

**Test.** `test_a_cluster_orders_the_range_by_the_configured_pattern` in `tests/cli/test_backtest.py`.

**Cost.** The listing reads the control state, so it needs a quorum, as the backtest's retrains do.
