# The window of `train` stopped at some date directories

**Found by** a model that wrote none of the code, testing [the fix for ids](../validation/train-window-reads-another-advertiser.md). The window no longer continued beyond
`year=2027/mth=03/day=02`, `year=2027/wk=13`, `period=202703`, `run_id=20270301`, `partition_0=2027/partition_1=03` or the week `202713`. `train` exited 0 and reported the shorter window.

**Cause.** The rule for dates did not know those keys, or weeks.

**Fix.** It knows more units of time. A positional key counts as none, and a run's key accepts a calendar date. A week of the years 2020 to 2039 is a date, up to week 39 as before.

**Rejected.** Undoing the earlier fix: reading another advertiser's rows is worse than a shorter window that is reported.

**Open.** A name cannot always decide. `jahr=2027/monat=03` still ends the window, and an id without a key, as in `advertisers/200111`, still counts as a date.

**Tests.** `tests/nodes/coordinator/test_snapshots.py`, and the expected failures in `tests/nodes/coordinator/test_ambiguous_dates.py`.

**Cost.** An id without a key that looks like such a week counts as a date again.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md).
