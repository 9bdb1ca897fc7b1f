# Without a stored Hessian, excluding a rare flag published a worse model

A model that wrote none of the code found it, testing the latest changes to the release gate. With a corrupt Hessian, a request that excluded
a strong flag on 1% of the rows was published 5% worse. Other exclusions were rejected with a loss that was 70 times too high.

**Cause.** The [estimate without a Hessian](gate-publishes-exclusion-after-lost-hessian.md) gave every row the mean curvature. The flagged rows had many times that.

**Fix.** The estimate is deleted. Such a request is rejected because the two models cannot be compared. Rare categories are still valued,
since that computation never uses the Hessian.

**Test.** `test_an_exclusion_is_rejected_until_a_retrain_has_replaced_a_lost_hessian` in `tests/validation/test_substitute.py`.

**Cost.** A harmless exclusion is rejected too. A request that omits no column is published and stores a new Hessian.
