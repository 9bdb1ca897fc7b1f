# A holdout without clicks disabled the loss check

A model that wrote none of the code found it, testing models and the release gate. With `holdout_fraction = 0.01`, hours of 3,000 rows were published with 4 to 7 times the log-loss.

**Cause.** The held-out loss capped the expected loss. An overfitted model has a loss of about 0 on rows without a click. If no row
was held out, there was no report and no check.

**Fix.** The [estimate from the training rows](gate-publishes-overfitted-small-hour.md) always applies, with or without a report.
Held-out rows of both labels may raise it. They may lower it only if they have 30 effective clicks.

**Test.** `test_an_overfitted_hour_is_rejected_also_if_it_is_separable` in `tests/validation/test_loss_check.py`.

**Cost.** Workers also score a sample of the training rows when rows are held out. The time was not measured.
