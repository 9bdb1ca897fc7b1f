# A new model forgot the sampling rates of other models with their records

A model that wrote none of the code inferred it from the bug with long settings, and a test confirmed it: after a restore, a new
model's window included hours of another rate.

**Cause.** The rates of other models came only from the queue's records, of which 100 are kept and none is restored.

**Fix.** Each model [stores its recent rates](promoted-sampling-rate-is-overridden.md). If a window reaches behind the model's own
oldest rate, the leader also reads the rates in the other models' published checkpoints. A restore keeps those.

**Test.** `test_rates_outlast_the_records_and_a_snapshot_of_another_form` in `tests/nodes/coordinator/test_sampling_rates.py`.

**Cost.** Such a retrain reads one checkpoint for each other model of its label (not measured).
