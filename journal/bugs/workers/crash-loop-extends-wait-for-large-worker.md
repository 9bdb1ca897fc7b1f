# A large worker in a crash loop kept a retrain waiting without end

**Found by** a model that wrote none of the code, reading the wait for a [restarting worker](restart-of-large-worker-fails-retrain.md). Another reproduced it on real processes.

**Symptom.** The only worker with enough memory for two files was killed whenever it began to load them, and restarted. With a timeout of 15 s, the retrain
was still delayed after 60 s and 19 kills. So was a healthy hour whose window held those files. If the worker stayed down, the window skipped them after the timeout.

**Cause.** Each departure and each inventory restarts the worker's timeout, so that an earlier absence cannot cancel a later wait.

**Fix.** That is unchanged. In addition, a round sums the time in which its coverage needs an absent worker's memory limit, and awaits none once the sum reaches
`straggler_timeout_seconds`. A yield keeps the sum. The same retrain now fails after 16 s and names the limit, and the window skips the snapshot.

**Rejected.** A sum for each worker would outlast its retrain, and fail the next one at a single restart. Counting from the first absence would fail a long
load at its second short restart.

**Tests.** `tests/training/test_crash_loops.py`.

**Cost.** Several absences in one round that exceed the timeout together now make the file invalid, as one of that length does. A failover restarts the sum.
The worker's uptime does not count, so a loop with long runs takes longer to end. No format changes.
