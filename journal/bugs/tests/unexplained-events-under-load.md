# A worker that did not reconnect, a slow restart and a TLS error (not reproduced)

**Found by** runs of the test suite under load, and during development.

**Symptom.** A restarted replica needed over 60 s, and a worker did not reconnect. uvloop logged "Fatal error on SSL protocol".

**Cause.** Unknown. The first two [did not recur in 238 tests](../../measurements/intermittent-failures.md), and [five ways to provoke the third](../../measurements/library-assumptions.md) failed.

**Fix.** None. A filter for a guessed cause of the TLS error was removed, because no test could trigger it.

**Test.** None, because nothing reproduces them.
