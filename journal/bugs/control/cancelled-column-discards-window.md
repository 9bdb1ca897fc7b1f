# The weight or offset of a cancelled request makes later windows skip healthy hours (open)

Found by a model that wrote none of the code, testing [the fix for superseded weights](superseded-weight-is-forgotten.md), of which it was a regression.

**Symptom.** A request with a mistaken weight or offset is cancelled after a round. Windows without that column then skip its hour and the unrecorded ones next to it.

**Cause.** An unpublished record lists the columns of every interrupted attempt in `interrupted_columns`, and they count unless the files lack them.

**Failed attempt.** A cancellation withdrew its columns. A model that wrote none of the code then cancelled the request for a sampled hour with a correcting weight. The next
unweighted window included that hour, and had a calibration of 1.128 instead of 1.002. A shorter window is the smaller harm, so the change was undone.

**Why both cannot hold.** Both requests leave the same state once they are cancelled. A rule on that state skips the hour in both cases or in neither. Comparing the column's values between the labels was not tried.

**Tests.** In `tests/control/test_sampling_rates.py`, `test_cancelled_request_with_a_column_skips_no_snapshot` is an expected failure, and `test_cancelled_request_with_a_correcting_weight_skips_its_snapshot` passes.
