# New rows under the name in service counted as in sample

A model that wrote none of the code found it, testing the latest changes to the gate. After a snapshot's files were replaced by wholly new rows,
`served_evaluation.is_in_sample` was true.

**Cause.** [The fix for corrections](gate-rejects-correction-of-id-model.md) recognizes a snapshot by its name and logical time, and the flag used that too.
Release 0.5.0 compared the files, so `touch` made the flag false.

**Fix.** A model stores the means of up to 32 features of its newest snapshot. Replaced files are in sample if their means are nearer to these
than those of independent rows are with a probability of 0.1%. With five features or more, that covers the removal of about 8% of the rows at random, and any late labels.
Without stored means, as for a model of ids alone or an older snapshot of its window, the click rate takes their place, so nearly only equal rows count.
Other files hold out other rows, so a holdout widens the limit, but only if the window's weight and clicks, held-out ones included, are unchanged.

**Retest.** Another model found that a holdout of 0.2 alone widened it so much that 8 of 16 new snapshots were in sample. The condition on the totals cures that
(`test_a_large_holdout_does_not_make_new_rows_in_sample`). A correction that also redraws a large holdout now counts as new rows.

The comparison of the two models still recognizes snapshots by name, because a correction that changes the means must not be rejected.

**Test.** `test_replaced_files_are_in_sample_only_if_they_keep_the_rows` in `tests/validation/test_served_evaluation_issues.py`.

**Cost.** A baseline gains up to 32 names and 64 floats, in a field that release 0.5.0 ignores. The time was not measured.
