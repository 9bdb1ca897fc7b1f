# One row with an empty region failed its snapshot

A model that wrote none of the code found it, testing the output of real writers. With `site_partition = "region"`, an hour was
refused because one row's region was the empty string. pyarrow, Polars and DuckDB write such rows to `region=/`.

**Cause.** `find_site_directory` required a value, so the file belonged to no site.

**Fix.** An empty value is treated as the null partition, to which Spark writes the same rows. Any site reads it.

**Test.** `test_every_site_reads_the_null_partition` in `tests/readers/test_listing.py`.

**Cost.** None: these snapshots were refused before.
