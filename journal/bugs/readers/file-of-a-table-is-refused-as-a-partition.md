# `train` refused one file of a Delta table as no partition

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** `train TABLE/part-0.parquet` exited with status 2. Release 0.4.0 trained on it.

**Cause.** The file's directory became the root, which was then recognized as a table.

**Fix.** A local file is linked into the scratch directory, and a remote one gets the table's parent as its root. A table at the top of a
bucket has no parent, so its file is still refused.

**Test.** `test_one_file_of_a_table_is_a_plain_file`.

**Cost.** Up to three more metadata requests. The time was not measured.
