# `_impala_insert_staging` in the table's root is ignored

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** Under `job-commit`, 2,000 of 8,000 rows were published while the others were staged there.

**Cause.** Only the check inside the snapshot knew that name.

**Fix.** The checks of the parents know it too.

**Test.** `test_job_commit_waits_for_files_that_impala_stages_in_the_root` in `tests/datasets/test_completion.py`.

**Cost.** One more listing for such a table; not measured.
