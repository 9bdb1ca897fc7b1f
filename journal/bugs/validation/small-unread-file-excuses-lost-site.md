# One small unread file excused the loss of a whole site

A model that wrote none of the code found it, testing recent changes to the release gate. `north` had a third of the rows,
was down and had written no file. A worker of `east` with 0.5% of the rows was down too, and the hour was published.

**Cause.** Any excluded split of an unknown site excused every site that was down, however small it was.

**Fix.** Such splits excuse a site only if they are at least a quarter of its lowest recent share, and no row counts for
two sites.

**Test.** `test_unread_files_excuse_no_more_rows_than_they_have` in `tests/validation/test_site_attribution.py`. One case of
`test_excluded_files_on_the_workers_disks_excuse_only_their_own_site` asserted the bug, with 0.4% of the rows excusing a
site that had 14%. It now expects the rejection.

**Cost.** A site that is down in an hour in which it shrank more than fourfold gets the hour rejected, because nothing
shows that the unread files are its own.
