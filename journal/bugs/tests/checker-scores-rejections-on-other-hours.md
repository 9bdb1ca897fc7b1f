# The fault checker scored rejected id models on other hours

**Found by** `long_run --models --ids`, which failed in every cluster.

**Cause.** The rule required a rejected model to be worse on the two hours that neither model was trained on. The ids drift, so the sign depended on which model's hours were nearer.
The gate makes no claim about those hours. The checker also accepted a rejection by the product's own stated reason.

**Fix.** A rejection is accepted only if the model in service has over twice the rows, which the checker counts in the files. Both models are then scored on a fresh sample of 12 times the rejected hour.
If the hour is the served model's own, the rejected one must be worse. After drift it may be better by up to 4 standard errors of one hour: the gate needs a gain of 1, and a sample can hide 3 more.
That allowance exists for [a partly open bug of the gate](../validation/smaller-hour-of-drifting-ids-is-rejected.md), and the run's summary counts its uses.
Before the gate's fix, 13 of 47 distinct rejected models were better, by up to 2.2% or 3.3 standard errors. The 8 without drift were worse by 0.7 to 1.9%.

**Test.** `tests/faults/test_rejected_id_models.py` uses the same scoring, with one worse and one better model.

**Cost.** After drift, the rule no longer requires the sign.
