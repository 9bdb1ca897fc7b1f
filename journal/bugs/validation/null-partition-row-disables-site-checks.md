# One row without a partition disabled all site checks

A model that wrote none of the code found it, testing sites, overrides and the release gate. With one row below
`region=__HIVE_DEFAULT_PARTITION__`, an hour without a third of its rows was published, and so was one in which a site
had no clicks.

**Cause.** One file that two sites could read discarded every site's totals, for the whole window.

**Fix.** Sites are found for each split of each judged snapshot. Rows that several sites can read count only in the
snapshot's overall totals, and the others are compared as before.

**Test.** `test_rows_without_a_partition_do_not_disable_the_site_checks` in `tests/validation/test_site_attribution.py`.

**Cost.** One pass over the splits of each judged snapshot, up to twice in a retrain (not measured).
