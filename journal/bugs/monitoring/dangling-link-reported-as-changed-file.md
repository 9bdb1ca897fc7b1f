# A link without a target was reported as a changed file, with 0% of the data

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. Two of eight files were such links. The cause was "it changed while it was being read", and the page said "0% of the data has reported".

**Cause.** The check before a read had one message for every absent or different file. P3 counts the coverage as 0 while a shard's size has no bound, and that value was shown as a measurement.

**Fix.** The check names a dangling link. The progress has `is_coverage_known`: without it, the reason and the page say unknown, and `retrain_coverage_ratio` is absent.

**Test.** `test_share_of_a_snapshot_with_dangling_links_is_unknown` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
