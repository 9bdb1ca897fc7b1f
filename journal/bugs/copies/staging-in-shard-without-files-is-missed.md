# A staging entry in a shard without files was missed

A model that wrote none of the code found it, testing the output of real writers. One Spark job had written `region=eu`, and
another was still writing `region=us`, which held only `_temporary`. `train` exited 0 with 15,000 of 30,000 rows, and
`cluster up` published them with coverage 1.

**Cause.** `find_staging_path` listed only the directories beside or above listed data files. It also lacked the names of
Impala, EMRFS and DistCp, and knew rsync's temporary files for only four suffixes.

**Fix.** It visits every directory that the listing of the data visits, in every site's root. rsync's names are recognized
for any data file. `_impala_insert_staging` counts only while it has entries, because Impala does not remove it. The names of those three
tools were not checked against the running tools.

**Tests.** `test_snapshot_with_a_running_job_waits_for_its_marker`, `test_staging_entry_is_found_in_a_site_root_without_files` and
`test_remains_of_finished_jobs_are_no_staging_entries` in `tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** What a failed job left in an otherwise empty partition now holds back a snapshot without `_SUCCESS`. On an object store, one
recursive listing replaces one request for each directory. Not measured.
