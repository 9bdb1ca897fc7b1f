# After a storage outage of 30 s, a worker did not list its files for minutes

Found by a model that wrote none of the code, testing rounds. A listing failed after 20 s. The store then got no request for 120 s, and the
retrain stayed `delayed` with the old error.

**Cause.** The pause was 20 times the last listing's duration, without a limit, also when that duration was a timeout. The polls of
fingerprints and the retry of a failed hash had the same rule.

**Fix.** A pause has at most 5 s after a failed or incomplete listing or poll, 10 s after a failed hash, and 30 s after a complete listing.

**Test.** `tests/nodes/worker/test_retry_pauses.py`.

**Cost.** A worker whose listing takes over 1.5 s, or over 0.25 s while files are missing, spends more than a twentieth of its time listing. Not measured.
