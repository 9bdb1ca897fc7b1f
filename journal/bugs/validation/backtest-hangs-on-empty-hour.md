# A local backtest never ended if an hour had no data file

A model that wrote none of the code found it, following an advertising team's workflow. An hour with only `_SUCCESS` stopped all progress.

**Cause.** `train` checks that its input has files before it submits a retrain, but a backtest checked only its first snapshot.
The retrain of a snapshot without shards waited for the workers' inventories, which is no failure of the storage.

**Fix.** `SeriesTrainer.run_candidate` checks each snapshot, and [the refusal](backtest-aborts-on-incomplete-hour.md) fails that hour.

**Test.** The case `only_markers` of `test_a_refused_hour_fails_and_the_next_one_is_scored` in `tests/cli/test_backtest.py`.

**Cost.** One more listing of each snapshot. Not measured.
