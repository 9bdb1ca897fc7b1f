# With few clicks for each feature, worse models pass (no fix is possible)

A model found it with `benchmarks.gate_errors`. Under about 10 clicks for each feature, a model that is over 5% worse than the one in service can be
published. Under 3, healthy hours are rejected too.

**Proof.** The hour is healthy: it has the volume and the distribution of the previous one, and its model is worse by chance. Take two distributions of the traffic,
whose true coefficients are those of the model in service and those of the candidate. The two fits differ only by sampling noise, so both hours' files are about as
likely under either. The candidate is worse under the first and better under the second, by the same amount. Any rule that rejects it under the first does so under the second.
Refusing all such hours would reject every healthy retrain of a small model. Only more rows or a larger `l2` reduce the noise.

**Test.** `test_no_model_of_a_small_hour_is_published_if_it_is_5_percent_worse_by_chance` in `tests/validation/test_loss_check.py` is an expected failure.
