# A backtest discarded its results at an incomplete hour

A model that wrote none of the code found it, following an advertising team's workflow. An hour without its `label_marker` ended a local
backtest with exit status 2 and no table.

**Cause.** `train_chain` handled a failed retrain, but not a refused request.

**Fix.** An `InputError` for any snapshot but the first is that snapshot's failure.

**Test.** `test_a_refused_hour_fails_and_the_next_one_is_scored` in `tests/cli/test_backtest.py`.

**Cost.** None.
