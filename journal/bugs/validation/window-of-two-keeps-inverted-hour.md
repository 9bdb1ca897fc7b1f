# A window of two kept an inverted hour

[This was known](../../decisions/train-windows.md), and a model that wrote none of the code reproduced it. At a click rate of 29%, `train --window 2`
wrote coefficients of 0 without a warning.

**Cause.** The two hours' coefficients cancel, so the model ranks neither hour's rows, and neither is the majority.

**Fix.** Column sums now include the clicks' means. They give each snapshot's direction from all rows to its clicks, without any
model. If exactly half of the snapshots point against the named one, beyond sampling noise, `train` skips them.

**Test.** `test_train_skips_an_inverted_snapshot_that_would_cancel_the_named_one` in `tests/validation/test_windows.py`. It replaces a
test that expected the cancelled model with a warning.

**Cost.** Column sums are an eighth larger, in windows of up to 100 snapshots. If the named snapshot is the inverted one of two, the
other is skipped, and the message names both.
