# A compressed body without a token stalled a replica

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** Four requests without a token, each with 1 MB of gzip, got 401. A read on that leader then took 13.7 s, and no
election followed.

**Cause.** aiohttp decompresses a body as it arrives, and reads the rest of a refused one, all on the event loop. Relays had
the same defaults. The lease's thread stopped renewing only after one uninterrupted block of `unresponsive_member` seconds,
so a loop that went from one shorter block to the next counted as healthy.

**Fix.** Both listeners come from `security.http.create_runner`, which decompresses nothing and discards a refused body for
at most 2 s. A compressed body with a valid token gets 400 with the cause. The loop counts as responsive only when its timer
is less than a lease period late.

**Tests.** `tests/security/test_listeners.py`, on a replica's and a relay's process, and
`test_event_loop_that_is_blocked_in_every_iteration_loses_the_lease` in `tests/storage/consensus/test_lease.py`.

**Cost.** The API no longer accepts compressed request bodies, which were never documented. A leader whose every iteration
takes longer than `leader_lease` for 10 s is replaced, also if load is the cause. No time was measured.
