# 32 hung files cost all of a worker's copies (partly open)

A model that wrote none of the code found it, testing storage faults. Reads of 40 of a worker's 300 files hung, with 4.4% of
all rows. The retrain stayed at 66.7% coverage.

**Cause.** The fingerprint cache started no further read once 32 hung. It also found only four hung files every 10 s.

**Fix.** Each hung read adds a thread, so their number doubles every 10 s while they keep hanging. Up to 256 may hang. Local
files are hashed in blocks of 1 MiB instead of 8 MiB, so that their buffers take no more memory than before.

Loads and profiles had the same limit of 32, because each stalled one held a reader, and all may resume at once. Beyond 32 stalls,
a new one now probes its split first, and so hangs with only a block of 256 KiB. If more than 32 resume at once, the others return to
the queue. Up to 256 may hang. Each few hung loads still delay the others by 5 s.

**Still open.** With 256 hung reads of one kind, the queued ones wait until a read returns. Some limit must exist: a blocked
read cannot be cancelled, and holds a thread and a descriptor, and only a read shows whether a file hangs. Without a limit, a dead mount would
take a thread for each file, until the worker could not start one for anything else. Reads with `RWF_NOWAIT` need no thread, but
`open` has no such form, and not every file system supports them. A process for each read would be costlier than a thread.

**Tests.** `test_many_hung_files_do_not_block_the_other_fingerprints` in `tests/nodes/worker/test_bad_files.py`, whose case of 260 files is an
expected failure, and `tests/nodes/worker/test_hung_reads.py`.

**Cost.** Up to 256 threads of each kind while storage hangs. The effect of the smaller blocks on speed was not measured.
