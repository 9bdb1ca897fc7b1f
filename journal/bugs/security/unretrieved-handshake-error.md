# Replicas logged "Future exception was never retrieved"

**Found by.** A model that wrote none of the code, running the long fault run.

**Symptom.** Under faults, a replica logged a traceback of a `ConnectionResetError` in uvloop's TLS handshake, which failed the
run's log check.

**Cause.** uvloop 0.24's `create_connection` awaits two futures in turn: the transport's and the handshake's. If a timeout cancels
it at the first, in the loop iteration in which the peer's close fails the second, nothing retrieves the second. That future is a
local variable of uvloop. A program that uses only uvloop and a socket pair gives the same record. The connection is closed, and
the caller gets its cancellation.

**Fix.** The log filter drops that one record: this message, a `ConnectionResetError`, and a traceback whose only frame is
uvloop's `_on_handshake_complete`. An error that any coroutine has awaited has more frames, and is logged.

**Test.** `test_handshake_future_that_uvloop_abandons_is_not_logged_but_other_unretrieved_errors_are`.

**Cost.** None.
