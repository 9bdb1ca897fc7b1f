# With a manifest, a worker's restart stalled the round

A model that wrote none of the code found it, testing retrains. After its workers had restarted, a round in shared storage
waited for 120 s, or for good.

**Cause.** The round awaited the fingerprints of counted files, and the new process reported only those that it was
allocated.

**Fix.** A task carries the expected fingerprint, and the worker hashes the file before it uses it. A part is thus verified
when it is sent, and no report is needed.

**Test.** `test_round_with_a_manifest_closes_after_its_counted_worker_has_restarted` in
`tests/nodes/coordinator/test_authority.py`.

**Cost.** That of [the verification](../../decisions/copies.md#cost).
