# A site that had lost nearly all of its rows passed the gate

A model that wrote none of the code found it, testing sites. A site shrank from 46% of the rows to 3 rows, and the published model
was 9% worse.

**Cause.** One row made a site present.

**Fix.** A site is absent below a twentieth of its lowest share in the last 24 snapshots. The same excuses apply as for a site without
rows, and one override accepts the new share.

**Tests.** `test_a_site_that_has_lost_nearly_all_of_its_rows_is_absent` in `tests/validation/test_culprits.py`. The check rejected nothing in
the 8,641 retrains of [ordinary traffic](gate-ignores-offset-units.md), in which each site's volume swings 11-fold in a day.

**Cost.** A real 20-fold fall within one hour needs an override.
