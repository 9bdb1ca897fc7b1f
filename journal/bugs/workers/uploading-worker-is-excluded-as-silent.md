# A worker that was uploading was excluded as silent

Found by a model that wrote none of the code, testing id models. One worker's link carried 80 kB/s, and its answer had 1 MB. The model
was published after 14 s with coverage 0.983, although that worker's bytes never paused for more than 0.3 s.

**Cause.** A connection has one queue, so progress reports wait behind a long message, and the scheduler counted only whole messages.

**Fix.** The leader's hub reports the workers whose messages wait behind a transfer that advances, in either direction: the connection's own worker,
or those behind that relay. A relay repeats `WorkerLiveness` for a transfer on a worker's link. `Worker.record_transfer` counts either as contact.
It also counts as progress, but only until the next report arrives, so that other workers' transfers do not hide a hung read. Such a worker
is still late, so idle workers repeat its splits.

**Result.** The same case publishes with coverage 1 after 62 s.

**Test.** `test_slow_upload_crosses_once_and_counts_as_contact` in `tests/nodes/transport/test_slow_transfers.py`, and
`test_worker_is_not_silent_while_its_transfer_advances` in `tests/training/test_unreported_progress.py`.

**Cost.** A retrain waits for a slow link, up to 30 s before its deadline. Up to four events a second for each connection with a transfer; not measured.
