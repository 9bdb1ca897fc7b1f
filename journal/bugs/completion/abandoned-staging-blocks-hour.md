# A killed job's staging directory blocks an hour whose rerun has committed

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** Under `parent-marker`, the retrain stayed `pending` after the rerun had written all files and `_SUCCESS`.

**Cause.** Every staged file of the partition counted as one that a job had yet to commit.

**Fix.** A staged file is ignored if the snapshot has a newer file of the same name, apart from a UUID. The times alone would not do: a job that is killed
during its commit can leave its older files staged and its newer ones visible, and on an object store a rename renews the time.

**Test.** `test_staged_file_counts_until_a_later_run_commits_its_task` in `tests/datasets/test_completion.py`.

**Cost.** A leftover without such a counterpart must still be deleted. Staging directories in the snapshot are listed; not measured.
