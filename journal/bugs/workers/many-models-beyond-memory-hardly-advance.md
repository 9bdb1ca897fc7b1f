# 100 concurrent models beyond memory hardly advanced

**Found by** measurements of concurrent models. A model that wrote none of the code found a cause.

**Symptom.** On three workers whose limits hold the shared columns but not every model's labels and weights, 44 of 100 models were published within 130 s.

**Cause.** All models ran at once, so each round evicted and loaded their rows again.

**Fix.** Each worker reports how many retrains like its running ones fit, from their measured rows, the sharing of their tiles, their matrices and their id vectors.
The leader runs only the smallest such count, by priority and then by submission. The others leave the workers, and later resume from their last saved round.
One leader decides, because workers that chose different retrains would wait for each other. A delayed retrain does not count. Until a worker reports a count,
all retrains start, so work that fits runs as before. Rows alone never lower the count below 8 if the retrains share their reads or keep summaries.

**Result.** All 100 models were published after 78 and 108 s in two runs, on the same three cores of a loaded machine. With enough memory they took 78 s.

**Failed attempt.** Each eviction was also quadratic in the models. Fixing only that left 67% of the load threads' time in repeated loads.

**Tests.** `tests/nodes/coordinator/test_admission.py` and `tests/readers/test_concurrency.py`, which replaces an expected failure that ran all models on one pipeline.

**Cost.** A retrain that leaves the workers loses its open round, and may read its rows again (not measured). `WorkerProgress` has a further field, which release 0.5.0 ignores
and does not send, so its workers and relays set no limit.
