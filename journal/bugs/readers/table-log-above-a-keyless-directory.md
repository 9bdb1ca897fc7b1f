# A table's log above a directory without a key was not found

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** `train TABLE/2027/03/01` trained on a file that the Delta log had removed.

**Cause.** The search for logs stopped at the first parent that was no `KEY=VALUE` directory.

**Fix.** Every ancestor is probed for the log directories of Delta, Hudi and Spark streaming, and the parent of a `data` directory for
Iceberg's metadata. The search ends at a hidden directory, which tables ignore. Logs under unknown names are still not found there. Probing
in every listing took six more serial requests for a snapshot on S3, so an object store is probed concurrently, once for a command's input
or a window's newest snapshot.

**Test.** `test_log_above_directories_without_keys_is_refused` and `test_remote_directory_without_a_key_inside_a_table_is_refused`.

**Cost.** Three or four listings for each ancestor. The time was not measured. Plain files below a table's directory are refused.

## Logs under unknown names (open)

A list of the current files in `.catalog`, or in `_catalog` beside `data`, is ignored. An attempt refused a hidden directory with a name such as `.catalog` or `.metadata` if one of its
files named a data file. It [refused lineage records](lineage-file-is-taken-for-a-table-log.md), and was removed. A list of some of the files has the bytes of a record of one job's outputs,
or of a consumer's checkpoint, which must not stop a retrain.

**Test.** `test_file_that_an_unknown_log_has_removed_is_not_read` in `tests/datasets/test_known_issues.py` is an expected failure.
