# A schedule refused patterns with a month's name

**Found by** a model that wrote none of the code, testing [the check of patterns](../validation/window-of-day-first-pattern-takes-other-months.md).
A window with `%d-%b-%Y` or `%b-%d-%Y` was refused, although it had taken the right days before.

**Cause.** A month's name is part of the form, so such a window stays within the month. The check ignored that.

**Fix.** With a month's name, only the day and the shorter fields must be in order.

**Open.** As before the check, such a window is short at the start of a month, and takes the previous year's days if the root has them.
A pattern without a year, such as `%d-%m`, takes other months if the root has them. Refusing either would stop schedules whose retention is shorter.

**Tests.** `tests/nodes/coordinator/test_misordered_patterns.py`, with expected failures for both open cases.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md).
