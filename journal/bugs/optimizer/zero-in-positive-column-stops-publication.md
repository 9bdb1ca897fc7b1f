# One cell of 0 stopped publication

**Found by** a model that wrote none of the code, testing hourly retrains.

**Symptom.** A price had been at least 10,000 in every row, beside three collinear counters. After one row had a price of 0, that
hour and every later one ended with "not converged after max_rounds = 50". A cold start took 5 rounds.

**Cause.** A reference in the float64 basis keeps its origins. The first round found the carried origin unsafe for the new rows,
and restarted with the same reference, which carried the same origin again. More generally, nothing stood between a defect of
carried state and the failure of every later hour, because a failed hour leaves that state in place.

**Fix.** A reference whose origins are unsafe is not carried. And a retrain that began from an earlier model no longer fails
directly, for any reason of the optimizer: it drops the model and the reference, and runs as a cold start with its own `max_rounds`.
That includes the refusal of a dependent column without a penalty, which saturated rows could cause.

**Test.** `tests/optimizer/test_carried_state.py`. The cold attempt's model equals that of a cold retrain in every bit.

**Cost.** A warm retrain that cannot converge takes up to twice `max_rounds`, so the estimate of `--minimum-version` for a restore
doubles. Checkpoints have three more fields. Giving each attempt half of `max_rounds` was not built: a cold start that needs more
than half would still fail.
