# The weight or offset of a cancelled request made later windows skip healthy hours

Found by a model that wrote none of the code, testing [the fix for superseded weights](superseded-weight-is-forgotten.md), of which it was a regression.

**Symptom.** A request with a weight or an offset was cancelled after a round. Windows without that column then skipped its hour and the unrecorded ones next to it.

**Cause.** Every interrupted attempt counted like a publication, although a cancellation withdraws the request.

**Fix.** An unpublished record lists the columns of its superseded or paused attempts in `interrupted_columns`, and only those count. A cancellation adds none.
They accumulate until a publication, so a superseded weight also counts after a cancelled or rejected request for the same hour, where it was lost before.

**Limit.** Release 0.5.0 does not record how an attempt ended, so the columns in its records count as published.

**Tests.** `test_cancelled_request_with_a_column_skips_no_snapshot` and `test_superseded_weight_counts_after_a_cancelled_or_rejected_request` in `tests/control/test_sampling_rates.py`.

**Cost.** One optional field replaces another in a snapshot's record.
A valid weight of a cancelled request is forgotten too. A model that wrote none of the code cancelled the request for a sampled hour with a correcting weight. The next
unweighted window included that hour, and had a calibration of 1.128, against 1.002 before this fix.

**Why both cannot hold.** A request that names an existing column by mistake, and one that names a correcting weight, leave the same state once they are cancelled. A rule on that state
skips the hour in both cases or in neither. Comparing the column's values between the labels was not tried.
`test_window_skips_an_hour_whose_request_with_a_correcting_weight_was_cancelled` in `tests/control/test_known_issues.py` is an expected failure.
