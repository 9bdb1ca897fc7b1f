# Equality deletes that applied to no file blocked their partition

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** The error advised a compaction, which can leave the delete file in the manifest, so the same error followed.

**Cause.** Any equality delete file was refused, although it applies only to data files of earlier commits.

**Fix.** It is refused only if a data file of its partition has a lower sequence number. Comparing all selected files still refused inputs of several partitions.

**Test.** `test_equality_deletes_that_precede_every_data_file_are_ignored` in `tests/datasets/tables/test_log_features.py`.

**Cost.** None.
