# The range of large integers was read from another site's files

Found by a model that wrote none of the code, testing the fixes of the readers. With `site_partition`, a worker read 8.8 MB
of another site's partition.

**Cause.** The files that [extend a narrow range](../readers/small-file-refuses-timestamps.md) were sampled from the whole snapshot.

**Fix.** A file carries its directory `KEY=SITE`, and the listing skips the other directories with that key, at any depth.

**Test.** `tests/readers/test_listing.py::test_integer_range_is_extended_only_by_files_of_the_same_site`

**Cost.** If all of a site's files, or all of the null partition's, are too narrow together, they are refused, as in 0.3.0.

This fix and its test were replaced: [the leader judges the range](../readers/integer-range-depends-on-workers.md), and no reader samples other rows.
