# The fault checker scored rejected id models on other hours

**Found by** `long_run --models --ids`, which failed in every cluster.

**Cause.** The rule required a rejected model to be worse on the two hours that neither model was trained on. The ids drift, so the sign depended on which model's hours were nearer.
The gate makes no claim about those hours. The checker also accepted a rejection by the product's own stated reason.

**Fix.** A rejection is accepted only if the model in service has over twice the rows, which the checker counts in the files. Both models are then scored on a fresh sample of 12 times the rejected hour.
The rejected one must be worse. After drift, a gain of up to 4 standard errors of one hour is the violation `drift rejection`, which
[a partly open bug of the gate](../validation/smaller-hour-of-drifting-ids-is-rejected.md) causes. Any other gain is an `outcome` violation. The long run fails on both.
Before the gate's fix, 13 of 47 distinct rejected models were better, by up to 2.2% or 3.3 standard errors. The 8 without drift were worse by 0.7 to 1.9%.

**Test.** `tests/faults/test_rejected_id_models.py` uses the same scoring, with one worse and one better model, and an expected failure for a rejected model that is 1.9% better.

**Cost.** `long_run --models --ids` can fail until the gate is fixed. The short run in `test_concurrent_retrains.py` ignores `drift rejection`, because its timing decides which hours meet.
