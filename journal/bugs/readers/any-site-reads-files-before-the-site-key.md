# Any site read the Iceberg files that predate `site_partition`

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** With the site `us` suspended, a worker of `eu` read 5,000 of its rows.

**Cause.** A key that a file's partition spec lacks was taken for a null, which every site may read.

**Fix.** A partition with such a file is refused, or skipped if it is an older one of the window.

**Test.** `test_file_that_predates_the_site_key_is_refused`.

**Cost.** Such files must be rewritten.
