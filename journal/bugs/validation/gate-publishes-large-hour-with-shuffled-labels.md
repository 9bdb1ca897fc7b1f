# A large hour with shuffled labels passed

A model that wrote none of the code found it, testing models and the release gate. An hour of 6 million rows and 6,000 clicks was published although its labels were unrelated to its features.

**Cause.** The gate scored 131,072 rows whatever the click rate, which left 131 clicks and a wide interval.

**Fix.** Each class has its own sample of that size, so rare clicks are all scored (`optimizer/statistics/row_sample.py`).

**Test.** `test_rare_clicks_are_all_scored` in `tests/validation/test_loss_check.py`.

**Cost.** The sample has up to twice the rows. The time was not measured.
