# The gate scores the model in service exactly

**Problem.** Workers load only the candidate's features, so the gate scored [a substitute](../bugs/validation/gate-substitute.md), and valued the omitted
inputs by a stored Hessian. That value came from the previous hour's rows, and the Hessian expires. Healthy changes were rejected under
drift, and after a revert.

**Options.**

| Option | Cost |
|---|---|
| Load the union of both models' features | Not built. Every kernel and Hessian grows, and the next hour reloads the window. |
| A scoring pass after convergence | Not built. One more round and one more read on the critical path. |
| One float32 correction for each row, computed at load | Chosen. |

`validation/served_model.py` divides the model in service into coefficients of the candidate's features and corrections. With unchanged
inputs there are none. They are no part of the cache key: rows that have corrections also serve a request without any, so the hour after
a change reads only its own files. The conventions and content hashes of a split ignore these columns, and an invalid cell counts as the
training mean, because a request may exclude a column for being invalid.

The measured difference of two losses is noisy in a small hour. So its excess over the prediction from the volumes counts only up to the
divergence of the model in service from itself without corrections, which needs no labels, and is near 0 for a worthless column.

A column that has left the files counts as its training mean. That predicts too few clicks, so the predicted click rate then excuses
nothing, and the gain from a new intercept is not credited.

**Results.** `python -m benchmarks.gate_changes --hours 12`: published of all models, by the true increase of the log-loss.

| Seeds and traffic | Gate | Up to 1% | 1 to 5% | Over 5% |
|---|---|---|---|---|
| 7100 to 7115, changed inputs | Substitute | 95 of 102 | 5 of 50 | 0 of 72 |
| | Exact, allowance of 3 deviations | 98 of 102 | 6 of 50 | 0 of 72 |
| 7200 to 7231, changed inputs | Substitute | 203 of 218 | 22 of 94 | 0 of 135 |
| | Exact, allowance of 1 deviation | 206 of 218 | 8 of 94 | 0 of 135 |
| 7200 to 7231, ordinary hours | Either | 355 of 362 | 14 of 16 | 1 of 6 |

Keeping the substitute's noise allowance was a wrong guess: it published one more worse model. It was lowered once, before the exact gate
ran on the second set of seeds. The time of the additional read was not measured.

**Stored formats.** Checkpoints have format 5. An unfinished retrain of an older format restarts, because its checkpoint has a substitute.
Requests of format 4 had two fields that came from the gate's state, which `training/retrain/records.py` still derives for the audit.
`tests/upgrade/test_offsets_0_4.py` replaces `test_the_audit_derives_no_scoring_for_an_earlier_ungated_retrain_with_an_offset`, together
with the audits of the other releases. `test_substitute.py` is now `test_served_model.py`.

[Faults that a second change excused](gate-combined-faults.md) later changed some of these rules.
