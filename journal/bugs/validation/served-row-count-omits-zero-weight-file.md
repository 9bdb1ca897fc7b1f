# `served_evaluation.row_count` omitted a file whose weights are all 0

Found by a model that wrote none of the code, checking published models against their rows.

**Symptom.** It was 5,000 where `evaluate` counted 10,000. Rows of weight 0 beside other rows did count.

**Cause.** The count was part of a slice's weighted means, and a slice without weight has none.

**Fix.** A worker reports those slices' rows in `SnapshotSums.zero_weight_row_count`, and the leader adds them. Sums with a weight of 0 were no option,
because a leader of 0.5.0 refuses them as malformed.

**Test.** `tests/validation/test_served_evaluation_issues.py::test_row_count_includes_a_file_whose_weights_are_all_zero`.

**Cost.** One trailing integer in a response, which 0.5.0 neither sends nor reads. The time was not measured.
