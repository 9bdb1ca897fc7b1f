# The scoring round that measures pairs of columns took most of a wide retrain

**Found by** a model that wrote none of the code, testing [that measurement](zero-inflated-columns-prevent-convergence.md), which caused it.

**Symptom.** With 200,000 rows, 400 columns that are often 0 and two timestamps 3 s apart, one worker took 48 to 58 s on shared cores. Release 0.3.0 took 8 to 9 s.

**Cause.** Every pair of columns with a frequent value was measured, on a sample 6 times as large as the first. But a frequent 0 adds exactly, so
two sparse columns repeat no rounding error.

**Fix.** A pair or a group counts only if one of its terms has a frequent value that is rounded. The first retry keeps the first sample's size.
The retrain took 15 s, of which the two scoring rounds took 5.4 and 2.5 s. Without the zeros it took 10 s. These runs had other cores than the first.

**Tests.** `test_no_pairs_are_measured_among_sparse_columns` and `test_a_sparse_column_is_paired_with_one_whose_frequent_value_is_rounded`.

**Cost.** The first retry's bound includes about 2.4e-9 of sampling error instead of 1e-9, if the table is larger than the sample. The measurement is
still quadratic in the columns that have rounded frequent values, such as prices. Its time for hundreds of those was not measured.
