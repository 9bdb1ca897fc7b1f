# One hour with a cross-site copy disabled a site's checks in later hours

A model that wrote none of the code found it, testing recent changes to the release gate. A spare worker of `east` had a
copy of the file of `north` in one hour only, and stayed connected. Two hours later, `north` had no clicks, or no rows,
and the hour was published.

**Cause.** The [fix for successive outages](../validation/successive-site-outages-reject-replicated-hour.md) counted a site's workers
that held a file of the snapshot. A connected worker without one looked like an absent holder, so `north` stayed
replicated for 24 snapshots.

**Fix.** The count includes the usable workers that have reported no file of the snapshot on their own disks. A worker
whose listing failed, or whose copies are unverified or rejected, is still absent. The stored count includes the same
workers, so a spare one does not hide the outage of a holder.

**Test.** `test_a_connected_worker_without_its_former_copy_does_not_disable_the_site_checks` and
`test_a_connected_worker_without_files_does_not_hide_the_outage_of_a_holder` in `tests/validation/test_site_attribution.py`.

**Cost.** No format changes. One pass over the workers for each judged snapshot (not measured). Two consequences follow
from the code and were not run. A holder that returns with an empty disk looks like the end of the replication, so the
sites with the remaining copies are required in the next hour. While a spare worker of a site with shared rows is down,
replicated sites are not compared, as if it held copies.
