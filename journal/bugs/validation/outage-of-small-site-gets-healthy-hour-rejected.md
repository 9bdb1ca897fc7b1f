# An outage of a small site got a healthy hour rejected

A model that wrote none of the code found it, testing sites, overrides and the release gate. The files were on the
workers' disks. A site with 6% of the hour, and 13% of an earlier one, was down. The hour was rejected with "site
'north' has no rows", and windows skipped it for good.

**Cause.** A split that was never loaded had no site, and under 10% of an hour was assumed too little for a site that
once had more.

**Fix.** An excluded split belongs to the sites that have reported a copy. If none has, it excuses the absent sites that
have no responsive worker. What exceeds their highest shares excuses another site if it is at least a quarter of that
site's lowest share. The hour is [judged again](late-site-enters-window-without-verdict.md) once the files are read.

**Test.** `test_excluded_files_on_the_workers_disks_excuse_only_their_own_site` in
`tests/validation/test_site_attribution.py`.

**Cost.** Any amount excused a site that was down, which was [a bug](small-unread-file-excuses-lost-site.md).
