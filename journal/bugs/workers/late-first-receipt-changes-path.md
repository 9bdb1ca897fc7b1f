# A late first receipt made a slow, working link count as stalled

CI found it: `test_frame_that_takes_longer_than_the_stall_timeout_changes_no_path` failed in one run. A worker changed its path during a 116 kB upload at 45 kB/s.

**Cause.** A receiver sees no byte of a frame before its first TLS record is complete, and then delayed its receipt by a whole interval of 0.25 s.
Behind that test's proxy, the first receipt on an idle link came after 0.98 s, and the stall timeout is 1 s. That a scheduling delay used up the margin is inferred: 48 repetitions passed.

**Fix.** A read of at least 16,000 bytes outside a chunked message is answered at once, unless a receipt is already due. The first receipt now comes after 0.73 s.

**Test.** `test_first_record_of_a_long_frame_gets_a_receipt_without_a_timer` in `tests/nodes/transport/test_slow_transfers.py`.

**Cost.** At most one more pong frame in each receipt interval of a connection that receives such reads. The time was not measured.
