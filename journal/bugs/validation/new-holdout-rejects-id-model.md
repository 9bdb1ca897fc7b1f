# Enabling a holdout got a healthy id model rejected

A model that wrote none of the code found it, following an advertising team's workflow. With a new `holdout_fraction` of 0.1, the expected
log-loss was 0.465 against 0.457, although the model was only 0.22% worse on unseen rows.

**Cause.** The ratio of the held-out losses was a lower bound, but the model in service had been trained on those rows. Renamed,
compacted or reordered files change the held-out rows too.

**Fix.** `TrainedSnapshot.class_weights` records the weight sums of each snapshot's training rows. Where they differ now, other
rows are held out, and the lower bound adds the optimism of the model in service. The upper bound does not, since only some of
those rows may have been trained on.

**Tests.** `tests/validation/test_replaced_files.py`: `test_a_new_holdout_changes_no_verdict`, and the cases of
`test_replacing_files_changes_no_verdict` with a holdout.

**Cost.** After such a change, and once after an upgrade, the held-out rows give wider bounds. Another selection whose two sums
happen to be equal is not recognized. Not measured.
