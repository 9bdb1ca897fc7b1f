# The vectors of an id model exceeded the memory limit

**Found by** measurements of id models. A model that wrote none of the code reproduced it with a small worker.

**Symptom.** With 12 million ids, a worker with a limit of 100 MB and 1 MB of rows peaked at 509 MB cold, and 705 MB warm.

**Cause.** Nothing reserved the vectors of a request, and a worker fetched them whatever their size. A warm request has two vocabularies and two points.

**Fix.** Twice the bytes of each request's vectors come out of the limit, with the matrices and up to 3/4 of it. The factor is an estimate. A request now states that size.
If the vectors exceed that share and the 230 MB that the libraries leave of the overhead, the worker does not fetch them. It refuses its splits with the
`--memory-limit` that they need, and a worker with that limit takes them over. The case above now peaks at 437 MB in both hours, and publishes
without that worker's 1% of the rows. The advised limit has a margin: the exact one, 594 MB, was refused in a second run, whose vectors were 0.3% larger.

**Failed attempt.** Refusing after the download gave the same peak as before.

**Open.** The vectors of several retrains are checked one at a time. If their sum does not fit, it exceeds the limit until the leader has
[suspended some](many-models-beyond-memory-hardly-advance.md), and for as long as one of them is delayed. A leader or a relay of release 0.5.0 does not pass the size on.
With five models at once, a worker with 300 MB stayed within the documented overhead, at up to 520 MB for 12 million ids each. But when another site's worker was killed, which delayed
four models with different vocabularies of 7.2 million ids, a worker with 100 MB peaked at 707 MB, where 500 MB are documented.
The advice covers the request that was refused. A warm hour needs about twice as much as a cold one, and so can be refused again.

**Failed attempt for the sum.** A worker left a request unfetched while the other retrains' vectors left no room for it. The four delayed models then peaked at 431 MB, and all were published.
But a delayed retrain keeps its vectors. Beside one whose site was lost, a healthy model was still in round 2 after 100 s, where it otherwise took 12 s, so this was undone.
Refusing the later request would fail that model too. A fix must free the vectors of a request that has been answered, and fetch them again for a further task. That was not tried.

**Tests.** `test_vectors_take_the_memory_of_rows` and `test_vectors_above_the_limit_are_refused_with_the_limit_that_they_need` in `tests/nodes/worker/test_model_memory.py`,
and `test_worker_fetches_no_vector_of_a_request_that_it_refuses`. `test_vectors_of_concurrent_retrains_are_refused_if_their_sum_exceeds_the_limit` is an expected failure.

**Cost.** Rows have about 24 bytes less for each id of a cold retrain, and 48 for a warm one (computed). Stored records are unchanged.
