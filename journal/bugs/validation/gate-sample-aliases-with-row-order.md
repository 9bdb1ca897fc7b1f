# The gate's sample followed the order of the rows

A model that wrote none of the code found it, testing models and the release gate. In files of alternating clicks and non-clicks, the gate saw only clicks, and published unrelated features.

**Cause.** Both the snapshots' scores and the report took every n-th row.

**Fix.** Both use `sample_rows`, which takes one row at a seeded random index from each run, separately for each class.

**Test.** `test_the_sample_does_not_follow_the_order_of_the_rows` in `tests/validation/test_loss_check.py`.

**Cost.** The time was not measured.
