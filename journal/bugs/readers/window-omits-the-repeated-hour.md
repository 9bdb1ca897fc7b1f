# A window omitted the repeated hour of daylight saving time

Found by a model that was deriving snapshot patterns.

**Symptom.** The window of `2027-11-07T02:00` had `01:00` and `00:00`, but not `01:00-0800`, without an error.

**Cause.** The pattern is derived from one name, and a sibling that does not match it was skipped. The window of the name with the offset likewise matched no older one.

**Fix.** No name states the zone, so a window with a derived pattern is refused when it reaches a sibling that differs by a present or absent offset.
The error names `%{ZONE}z`, with which the window has both hours. Windows that do not reach the sibling are unchanged.

**Test.** `tests/datasets/test_known_issues.py::test_window_has_the_repeated_hour_of_daylight_saving_time` tries every window of five hours, with and without the zone.

**Cost.** No request is added. A directory such as `2027-11-07T01-0030` among hours is taken for one with an offset; `%0H` declares the pattern.

**Backtests and tables.** A backtest's range and a table's window omitted that hour too, as `tests/nodes/coordinator/test_repeated_hour.py` showed for every range of five hours.
They now have the same check, limited to the names between their bounds. A range without bounds lists its newest directory twice.
