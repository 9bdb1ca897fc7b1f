# The throttling proxy doubled the latency of a frame's first TLS record

A model found it while it checked the fix of [the late first receipt](../workers/late-first-receipt-changes-path.md).
`test_frame_that_takes_longer_than_the_stall_timeout_changes_no_path[single_frame]` could still fail as it had in CI, with three assignments instead of one.
It did in 6 of 6 runs in which the upload began 0.20 to 0.245 s after a request on an idle link, as it does after a slow set-up.

**Cause.** `TcpProxy` read 16,384 bytes, slept for their duration, and wrote them at once. A full TLS record is a little longer, so the first one needed two reads:
0.73 s at 45 kB/s, where a link of that rate takes 0.37 s. The worker's receipt for the request waited behind the frame, and the *hub* reported a stall, 0.68 to 0.73 s into the upload.
The earlier fix shortens only the worker's wait. A stall is reported after four timer intervals, which is 0.75 to 1 s of silence, so the test's margin depended on the timer's phase.

**Fix.** The proxy writes the bytes of each 20 ms when they are due, and catches up after a pause of its process. The first receipt now comes after 0.39 s.
No test's rate, sizes or assertions changed. A link on which one record takes longer than 0.75 s, below about 22 kB/s, can still cause a change of path, which loses no message.

**Test.** The same six runs pass, and so do 24 with other phases and both message sizes. They are not in the suite, because they depend on real timers.

**Cost.** None in the product.
