# Two sites that rewrote `latest` at alternate due times stopped its schedule

Found by a model that wrote none of the code, testing the fix for [a late site's old files](recurring-name-takes-old-files-of-a-late-site.md), which caused it.

**Cause.** Files of different due times were accepted only by a listing in which no site had changed. If one site is being rewritten at each due time, there is none.

**Fix.** If every site has been rewritten since the last accepted listing, at different due times, each may be unchanged or wholly new.

**Test.** `test_latest_is_published_if_the_sites_rewrite_it_at_alternate_due_times` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** Sites that each miss a period in turn give the same listings, so their files are combined too.

**What no fix can do.** Let the sites rewrite `latest` at alternate due times. Their period may be two intervals, with one file set each, or one interval, of which each misses every other.
Names, bytes and modification times are the same. Refusing the second case is the bug above. `test_latest_does_not_combine_sites_that_miss_alternate_periods` is an expected failure.
