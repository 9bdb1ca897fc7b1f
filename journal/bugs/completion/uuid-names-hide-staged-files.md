# One committed file hid all staged files with UUID names

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** During a commit of `part-UUID.parquet` files, `job-commit` published 2,000 of 8,000 rows. 0.5.0 waited.

**Cause.** To recognize a killed job's leftovers, names were compared without their UUIDs, which here were all that distinguished them.

**Fix.** A UUID is ignored only after Spark's task number.

**Test.** `test_committed_file_replaces_no_staged_one_whose_uuid_identifies_its_task` in `tests/datasets/test_completion.py`.

**Cost.** Other writers' leftovers with UUIDs must be deleted.
