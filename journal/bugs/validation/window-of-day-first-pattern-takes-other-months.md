# The window of a day-first pattern took other months

**Found by** a model that wrote none of the code, testing connectors. With `snapshot_pattern = "%d-%m-%Y"`, the window of `08-01-2027` was `07-12-2026` and `07-11-2026`.

**Cause.** A window orders names by their numbers, and does not know the schedule's pattern.

**Fix.** A schedule with a window above 1 submits nothing if its pattern has the year, and a field before a longer one. `status` gives the cause and the remedies.
The check is in the schedule, not in the configuration, so that a replica with such a file still starts and serves. The independent review's script awaits a published model,
so it was rerun with a check of `status` instead.

**Rejected.** Ordering a window by the pattern would make a request's id depend on the schedule, and [another order of names](../control/corrected-older-hour-replaces-newer.md) has caused worse bugs.

**Open.** A request and `train` have no pattern, so they still order such names by their numbers.

**Tests.** `tests/nodes/coordinator/test_misordered_patterns.py`, with an expected failure for the request.

**Cost.** Such a schedule stops until its snapshots are renamed or its window is 1. That includes `%m-%d-%Y`, whose windows were wrong only across years.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md).
