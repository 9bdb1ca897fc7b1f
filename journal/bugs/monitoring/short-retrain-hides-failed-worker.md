# After a short retrain, `status` listed no failed worker

An existing test found it. `test_worker_whose_key_is_refused_is_reported_until_it_reads_again` failed in about 3% of its runs: the store
refused a worker's key, the other worker read its splits, and `status` reported nothing.

**Cause.** The leader builds a retrain's progress at most every 0.1 s, and not between a round and the next request. The workers' errors
after a retrain came from the last one that it had built. A worker that still answers for cached splits counts as failed only once
another has read the refused ones, which is when the first round closes. If the remaining rounds were short, no progress was built after that.

The failure therefore needs an idle machine. It did not occur in 232 runs of a copy of the test on six busy cores. With repeated retrains on running
deployments, it occurred in 3 of 180. Each of the three had six refused requests, no backup, and a second round of under 0.1 s.

The progress of a closed round also lacked the errors for splits that no worker had read, so a worker whose splits were excluded was failed
only while a round was open.

**Fix.** The leader builds the progress once more before it saves an outcome, also that of an input error. The progress of a closed round
keeps all read errors. The same repeated retrains then reported the worker in 270 of 270.

**Tests.** `tests/nodes/coordinator/test_worker_errors.py`, which disables the periodic progress, and
`test_worker_whose_splits_are_excluded_is_still_failed_when_the_last_round_has_closed` in `tests/observability/test_progress.py`.
The test that found it is unchanged.

**Cost.** One more progress before each outcome, whose time grows with the number of workers. Not measured. A cancelled retrain still
keeps its last periodic progress.
