# One wide model made a small one wait for its whole retrain

**Found by** a model that wrote none of the code, testing the admission of concurrent retrains.

**Symptom.** Beside a model of 1,200 features under a limit of 600 MB, one of 4 features was published after 14.6 s instead of 2.6 s.

**Cause.** One count applied to every retrain, whatever its size. It was 1 as soon as the largest model's upper estimate exceeded its share of the limit,
and it stayed, because a lone retrain shows no count.

**Fix.** A worker reports no count for its smallest retrains, up to 1/16 of its limit together, and the leader limits only those for which a count was reported.
The matrices of further retrains get at least 1/16 of the limit. When a counted retrain ends, a count of 1 becomes 2, so that it is measured again.

**Failed attempt.** Running every new retrain until it was measured. 100 models beyond memory took 86 and 117 s instead of 43 and 52 s, and 104 s with four at a time.
So new retrains exceed only a count below 8.

**Tests.** `tests/cluster/test_memory_admission.py`, on real processes, `tests/readers/test_concurrency.py` and `tests/nodes/coordinator/test_admission.py`.

**Cost.** Under such a count, a late retrain runs until a worker has measured it, as the first ones always did, so its matrices and vectors add to the others' for that time.
100 models beyond memory took 52 s, and 43 and 52 s without this change, on the same four cores of a loaded machine.
