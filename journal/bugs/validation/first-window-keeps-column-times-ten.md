# A first window keeps an hour with a column times 10

Not fixed. A model that wrote none of the code found it, testing the release gate. In `train --window 4`, and in a new model's first window, one
older hour had a column times 10. Its coefficient was 0.087 for a true 0.8, which cost 6.8% of log-loss, and nothing was reported.

**Cause.** [The check of such a change](column-times-ten-passes-gate.md) measures its harm against the model in service, and these windows have none.

**Failed attempt.** It estimated the harm from the column moments that workers already send. It compared the column's univariate slope in the
majority of the snapshots with that in the window, and scaled the difference by the share of that slope in the column's own coefficient. It skipped the
hour above, and none of 1,440 first windows of `tests/validation/ordinary_traffic.py` lost an hour to it. But it skipped healthy hours:

| Version | Healthy traffic | Windows that lost an hour to it |
|---|---|---|
| As described | Counters that are reset at midnight and correlate with another feature | 8 of 1,440 |
| Only for a wider column, whose deviation is stable in the majority | A column that is really 5 or 10 times larger in one hour, with a linear effect or none, with or without a sale | 17 of 72 |

In those 17, keeping the hour cost at most 0.5% on the other hours' traffic. A univariate slope does not separate a column's own effect from that of a
correlated column, or from a difference between the hours' click rates. The attempt was left out.

**Not tried.** Fit the window without the suspected hour too, and use that model in place of the one in service. This needs a retrain of two fits.

**Test.** `test_a_first_window_skips_an_older_hour_with_a_small_change_of_units` in `tests/validation/test_known_issues.py` is an expected failure.

**Closed** by [the comparison of a window's snapshots](../../decisions/gate-contradictions.md), and that test passes.
