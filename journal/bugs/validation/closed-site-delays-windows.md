# Closing a site delayed every window

A model that wrote none of the code suspected it from reading. On a cluster with `site_partition`, a site with 46% of the rows stopped
writing, and its worker was shut down. The next retrain stayed `delayed` at a coverage of 63%.

**Cause.** The older snapshots still had files that only that site could read. A window skipped an older snapshot only if no worker had
any of its files.

**Fix.** If the coverage is too low and all of the newest snapshot has readers, the window also skips an older snapshot that waits
for a site without files in the newest one. The gate then reports the absent site, which one override retires.

**Test.** `tests/training/test_closed_site.py`.

**Cost.** Each retrain restarts once, after 5 s, until those snapshots have left the window. A site that only the workers' disks define
is unknown for files that nobody reports, so its older snapshots are [skipped after 120 s](window-waits-for-expired-shards-of-older-snapshot.md).

Since [shard registrations](../../decisions/shard-registrations.md), such a file has the site that loaded it, until the next failover.
