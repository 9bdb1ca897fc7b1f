# An id round was idle for 5 s for each MB of an answer that a relay had dropped

Found by a model that wrote none of the code, testing id models. A worker's relay was killed during an upload, while the other relay was
still downloading that round's vectors. The round committed 86 s later, and was idle for most of that time.

**Cause.** The other relay had no request yet, and removed the id sums. The worker repeated the part only after its timeout, which allows for 200 kB/s.

**Fix.** The relay [keeps the answer until the request arrives](lagging-relay-disables-workers.md).

**Result.** The same case commits 10 s after the kill, and is idle for 1 s.

**Test.** `test_answer_that_precedes_its_request_keeps_its_hessian` in `tests/nodes/relay/test_lagging_relay.py`. Hessians and id sums take one path.

**Cost.** None beyond that fix's. A relay of release 0.5.0 still causes the wait.
