# Databricks' commit markers

## Problem

Databricks writes data files straight into their directory. `_started_ID` opens a transaction, each file has `-tid-ID-`
in its name, and `_committed_ID` lists the `added` and the `removed` names. The listing skipped both markers as hidden
files, so a directory with one committed and one aborted job of 1,000 rows each gave a model of 2,000 rows.

## Options

1. Refuse such directories, as for Delta Lake. Rejected: this is how Databricks writes plain Parquet, which is what the
   refusal of a Delta table tells users to export.
2. Keep only the files that a marker adds. Rejected: VACUUM deletes old markers, and other writers add files without any.
   Both would lose rows unnoticed.
3. Skip a file if any marker removes it, or if its transaction has a marker and does not add it. Chosen. It also skips
   the output of a speculative task of a committed job, and applies `_committed_vacuum*`.

The rules are inferred from the markers' content and the public description. They were not run against Databricks.

A marker that cannot be parsed is an error, since it may remove files. On an object store the markers of up to 32
directories are read at once: one after another, 500 partitions would take a projected 15 s.

A worker that serves one named shard still opens `SHARD.parquet` without a listing, unless the name has a transaction id.
Listing the directory in each of N workers is quadratic work. That worker does not see the removal of such a file, which
matters only if the shard stays configured.
