# A window of one accepts other units (no fix is possible)

A model found it while testing the check of units. With a column times 100 for one hour, the published model was 16% worse on the next hour.

**Proof.** A producer that changes from dollars to cents for good writes the same files. That hour is healthy, and a window of one mixes no units, so its model is right.
Rejecting it would cost far more than publishing the fault does. These are the log-losses of the test's two models on the next hour:

| The next hour has | Candidate | Model in service |
|---|---|---|
| The old units | 0.376 | 0.324 |
| The new units | 0.324 | 28.96 |

A longer window rejects the hour, because its model would be wrong in both cases.

**Test.** The case `other_units` in `tests/validation/test_undetected_faults.py` is an expected failure.
