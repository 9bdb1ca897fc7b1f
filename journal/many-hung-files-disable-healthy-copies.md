# 32 hung files cost all of a worker's copies (partly open)

A model that wrote none of the code found it, testing storage faults. Reads of 40 of a worker's 300 files hung, with 4.4% of
all rows. The retrain stayed at 66.7% coverage.

**Cause.** The fingerprint cache started no further read once 32 hung. It also found only four hung files every 10 s.

**Fix.** Each hung read adds a thread, so their number doubles every 10 s while they keep hanging. Up to 256 may hang. Local
files are hashed in blocks of 1 MiB instead of 8 MiB, so that their buffers take no more memory than before.

A blocked read cannot be cancelled, so some limit remains: with 256 hung files, a worker's queued copies count as stalled
until a read returns.

**Test.** `test_many_hung_files_do_not_block_the_other_fingerprints` in `tests/worker/test_bad_files.py`. Its case of 260 files is an
expected failure.

**Cost.** Up to 256 threads while storage hangs. The effect of the smaller blocks on speed was not measured.
