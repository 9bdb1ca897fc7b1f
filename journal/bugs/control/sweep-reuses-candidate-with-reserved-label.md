# A sweep reused a candidate that had a reserved label as a feature

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Between two sweeps of one hour, another model reserved `converted`. The second sweep reused a candidate with that feature, named it best at a log-loss of 0.331 against 0.375, and advised its promotion.

**Cause.** A repeated request got the earlier outcome if the files were the same, although the reserved labels also select the features.

**Fix.** A candidate or a rejected model answers a repetition only if its attempt had reserved every present label. A sweep fails if its candidates' columns differ, as after a reservation in its course.

**Failed attempt.** The first fix missed the labels that only the configuration reserves, and columns of ids. `test_repeated_candidate_is_trained_again_after_the_configuration_reserves_a_label` and `test_sweep_fails_if_a_column_of_ids_is_reserved_in_its_course` cover them.

**Test.** `test_sweep_compares_no_candidate_that_has_a_reserved_label_as_a_feature` in `tests/cli/test_sweep.py`.

**Cost.** After a new label is reserved, a repeated request for such a model trains once more.
