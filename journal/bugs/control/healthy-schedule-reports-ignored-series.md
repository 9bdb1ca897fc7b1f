# A healthy schedule reports another model's series as ignored

**Found by** a model that wrote none of the code, testing the report of [renamed snapshots](schedule-ignores-renamed-snapshots.md).

**Symptom.** `day-0` to `day-2` were copied into the root together, and a schedule without a pattern followed them. Another model's
`hour-N` then began. `status` said that the schedule cannot proceed, and advised a switch to that series. `day-3` was still
published. Release 0.3.0 has no such report.

**Cause.** `find_ignored_snapshot` estimates the followed series' interval from its markers' modification times. After a copy they
are almost equal, so any later series makes it overdue.

**Fix.** Two kinds of series are no longer taken for the renamed one. One has the form of a snapshot in another model's records.
The other's shortest interval is over twice the followed one's longest: a rename keeps the interval, so either the series are
unrelated, or the followed markers do not show theirs. The report now gives its advice only "if the series has been renamed".

**Test.** `tests/nodes/coordinator/test_copied_series.py`.

**Cost.** A rename is not reported if another model already uses the new form, or if every followed snapshot was copied at once.
The stale model is still reported. A fast backfill of another form beside a copied series has the same markers as a rename, and is named.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md).
