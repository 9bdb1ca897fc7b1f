# The vectors of an id model exceed the memory limit (partly open)

**Found by** measurements of id models. A model that wrote none of the code reproduced it with a small worker.

**Symptom.** With 12 million ids, a worker with a limit of 100 MB and 1 MB of rows peaks at 509 MB cold, and 705 MB warm.

**Cause.** Nothing reserved the vectors of a request. A warm request has two vocabularies and two points.

**Fix.** Twice the bytes of each request's vectors now come out of the limit, with the matrices and up to 3/4 of it. Rows that are already in memory are evicted for both.
The factor is an estimate. A worker whose limit is below its vectors still exceeds it: the case above peaks at 509 and 697 MB.

**Failed attempt.** Refusing the request's splits, with the limit that they need, gave that same peak, because a worker learns the sizes only by downloading the vectors. It was removed.
A refusal needs the sizes in the request.

**Tests.** `test_vectors_take_the_memory_of_rows` in `tests/nodes/worker/test_model_memory.py`. `test_vectors_above_the_limit_are_refused_with_the_limit_that_they_need` is an expected failure.

**Cost.** Rows have about 24 bytes less for each id of a cold retrain, and 48 for a warm one (computed).
