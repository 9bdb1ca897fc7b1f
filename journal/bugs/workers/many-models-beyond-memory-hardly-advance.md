# 100 concurrent models beyond memory hardly advance (open)

**Found by** measurements of concurrent models. A model that wrote none of the code found a cause.

**Symptom.** On three workers whose limits hold the shared columns but not every model's labels and weights, 14 of 100 models were published within 130 s.

**Cause.** All models run at once, so each round evicts and loads their rows again. Each eviction was also quadratic in the models, under the lock that the event loop needs.

**Attempt.** An eviction now examines the holders of shared tiles once. In a sampled profile, waiting for memory then had 23% of the load threads' samples, and loading the models' rows again 67%.
It did not suffice: on three cores of a loaded machine, 1 model was published in 70 s. The remaining fix is to run only as many retrains as the workers' memory holds.

**Tests.** `test_eviction_examines_the_holders_of_shared_tiles_once` in `tests/readers/test_memory_budget.py`. `test_models_that_fit_only_in_groups_load_their_rows_once` is an expected failure.

**Cost.** None.
