# Metadata that lists a directory's current files

## Problem

The listing refused five table formats by name and skipped other metadata. A Paimon partition was trained on with the file that an overwrite had
removed, and `_metadata` was ignored. Whether a directory with a leading `_` was skipped depended on its siblings, so `us/_other` lost its rows.

## Options

1. Add names for Paimon and Lance. Rejected: the next format is read wrongly again.
2. Read the logs. Rejected: each needs its own library, and deletion vectors and primary keys change rows within files.
3. Search all metadata for the names of data files. Rejected for logs, which are compressed and also name removed files.
4. Skip nothing that may hold rows or select files. Chosen.

Inside the input, a directory with a leading `_` is refused unless it is a job's temporary state or holds only documentation. A file that is named like
a list and has paths of its own directory must match the data files exactly. Reading only the listed files was rejected: a writer that appends
without updating `_metadata` leaves the same layout as an overwrite, and its rows would be lost unnoticed.

Above the input, other output is normal, so a directory needs a name such as `metadata` or `manifest`, and files that are no data.
The layouts in `tests/readers/test_table_metadata.py` follow public descriptions. Only `_metadata` was written by the real library.

## Costs

- `_quarantine` must be renamed to `.quarantine`. This reverses [an earlier decision](../bugs/readers/directory-with-leading-underscore-is-skipped.md), because only its name
  distinguishes it from `_other`. The two tests that skipped it are now cases of `test_directory_with_a_leading_underscore_and_data_files_is_an_error`.
- Each parent takes one listing instead of two probes. On S3 that is more requests once a parent has over 2,000 entries.
- A process reads each version of a list once.
- A partial copy of a directory must not include the list of the whole.
- A log under an unknown name is not found above the input, or if that name has a leading `.`.
