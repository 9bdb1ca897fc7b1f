# Copied rows of click rates were published

A model that wrote none of the code found it, testing the gate on aggregated rows. An hour of 80 distinct rows, each written 37 times as by a faulty join, was published with a model 14% to 23% worse. Release 0.5.0 did the same.

**Cause.** [The count of copies](gate-publishes-small-hour-with-repeated-rows.md) saw only rows with the label 1. Copies do not raise the dispersion either.

**Fix.** With impression counts, the rows of one margin are copies if they all have the same positive rate.
Soft labels are still exempt, because they may be a function of the features.

**Measured** on 2,080 generated pairs of hours like [these](ninth-of-click-rates-passes.md), on seeds that were not used to choose the rule. Of 72 with copies and a model over 2% worse, 34 are rejected, against 6.
Of 138 with copies and a model under 0.5% worse, 4 are rejected, against 3. No verdict on an hour without copies changed.

**Test.** `test_copied_rows_of_click_rates_give_no_worse_model` in `tests/validation/test_known_misjudgments.py`, and the cases `copied small counts` and `all copied` of
`test_an_hour_of_fewer_distinct_rows_is_rejected_only_if_its_model_is_worse` in `tests/validation/test_aggregated_rows.py`.

**Cost.** Workers sort the margins of the scored rows that have clicks, which are most rows of click rates. The time was not measured.

**Still open.** Copies of [so few distinct rows that the fit absorbs their dispersion](ninth-of-click-rates-passes.md) pass. That entry has the failed attempts, and the cases `copied` of the second test are expected failures.
As for single rows, copies in different blocks are missed.

**Later change.** [This decision](../../decisions/gate-small-hours.md) supersedes what is called open above.
