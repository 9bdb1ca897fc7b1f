# `snapshots.completion` accepts a half-written hour while its job is visible

Found by a model that wrote none of the code, reproducing the manual's caveats.

**Symptom.** A retrain published one of an hour's four files. Under `parent-marker`, the others were in the root's `_temporary`, and an overlapping
job had written `_SUCCESS`. Under `job-commit`, a job with Hadoop's commit algorithm 2 had an empty `_temporary` and had not started its other tasks.

**Cause.** `parent-marker` never looked for staged files. `job-commit` took a staging directory without files of the partition for another partition's.

**Fix.** Both rules wait for staged files of the partition. `job-commit` also waits while a parent has `_temporary` and no staged file at all.
Both also wait for the file count that names such as `part-0-of-2` state (`test_commit_does_not_complete_a_snapshot_with_fewer_parts_than_their_names_state`).
Waiting for every staging directory would stop a pipeline whose next job is always running.

**What a listing cannot show.** A streaming writer that pauses after two files leaves the same names, bytes and times as one that has finished after
two files. So does a job with algorithm 2 while the only staged files belong to another partition: that is also the state in which the next hour's job
runs. No rule can accept one state and refuse the other, so these writers need a marker of their own.

**Tests.** `test_parent_marker_of_another_job_does_not_complete_staged_files` and `test_job_commit_waits_until_a_running_hadoop_job_shows_its_partition`
in `tests/datasets/test_completion.py`, and `tests/nodes/coordinator/test_simulated_writer.py`.

**Cost.** Under `job-commit`, a finished hour waits from the start of the next Hadoop job until its first staged file, and an abandoned empty `_temporary` must be
deleted. The reason says so. `parent-marker` lists the parents and their staging directories. Not measured.
