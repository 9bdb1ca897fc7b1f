# 32 hung files cost all of a worker's copies (partly open)

A model that wrote none of the code found it, testing storage faults. Reads of 40 of a worker's 300 files hung, with 4.4% of
all rows. The retrain stayed at 66.7% coverage.

**Cause.** The fingerprint cache started no further read once 32 hung. It also found only four hung files every 10 s.

**Fix.** Each hung read adds a thread, so their number doubles every 10 s while they keep hanging. Up to 256 may hang. Local
files are hashed in blocks of 1 MiB instead of 8 MiB, so that their buffers take no more memory than before.

Loads and profiles had the same limit of 32, because each stalled one held a reader, and all may resume at once. Beyond 32 stalls,
a new one now probes its split first, and so hangs with only a block of 256 KiB. If more than 32 resume at once, the others return to
the queue. Up to 256 may hang. Each few hung loads still delay the others by 5 s.

**Beyond 256.** A blocked read cannot be cancelled and holds a thread, so 256 of them stopped all further reads of their kind. With 320 hung files of 400,
a retrain stayed at 85% coverage, although 96% was readable. A process can be killed. So once 128 threads of one kind hang, each further file is first read
by a child process, 8 at a time, which is killed after 5 s without progress. That file then holds nothing, and is probed again after the others.
The same retrain now commits its first round after about 130 s, and publishes after 420 s, in one run on 4 busy cores.

**Still open.** 256 threads can still hang: if files pass the child's read and hang in the next, or if 32 killed children do not end, as in an uninterruptible wait.
Some limit must exist there, because each such file holds a thread or a process, and only a read shows whether a file hangs.
A child for every read would end the first case, at the cost of a copy of every byte. It was not built.

**Tests.** `test_many_hung_files_do_not_block_the_other_fingerprints` in `tests/nodes/worker/test_bad_files.py`, whose case of 260 files that pass the child's read is an
expected failure, `tests/nodes/worker/test_hung_reads.py`, and `tests/nodes/worker/test_read_timeouts.py`, in which leases block `open`.

**Cost.** While storage hangs: up to 256 threads and 8 processes of each kind. Beyond 128, each hung file delays the others by about 0.6 s.
The effect of the smaller blocks on speed was not measured.
