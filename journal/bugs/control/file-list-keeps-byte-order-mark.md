# `--files-from` takes a byte order mark for part of the first path

Found by a model that was fixing the readers of tables.

**Symptom.** A list that an editor had saved with a byte order mark named a first file that does not exist.

**Cause.** The list was decoded as plain UTF-8.

**Fix.** The mark is removed, from a file and from standard input.

**Test.** `tests/cli/test_files_from.py`.

**Cost.** None expected; not measured.
