# In a window of three or more, renumbered ids count as shuffled (open)

A model found it while adding [the check of shuffled ids](../../decisions/id-gate.md). An hour whose ads had been renumbered, reusing the old numbers, was rejected.

**Cause.** Only the candidate's gain distinguishes the two, and the older snapshots cancel it.

**Failed attempt.** A field passed if [the variance of its effects](shuffled-ids-pass-in-first-window.md) was certainly above a quarter of that in the last published snapshot.
In the 30 settings of that entry, no renumbered hour was rejected, against 3, and as many shuffled ones as before.

A model that wrote none of the code then shuffled the ads within each advertiser, and a model that was 3.8% worse was published: the rows of one ad still share their advertiser's effect.
Keeping the other fields' terms in the residuals would instead excuse fields that are shuffled together (inferred). A wrong model is worse than an override, so it was reverted.

**Tests.** `test_renumbered_ids_are_fit_in_a_window` in `tests/validation/test_id_information.py` is an expected failure for a window of 4.
`test_ads_that_are_shuffled_within_their_advertiser_are_unfit` fails with the attempt.
