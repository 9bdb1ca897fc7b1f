# A first manifest let an unfinished repetition undo a revert or a cancellation

**Found by** a model that wrote none of the code, testing the queue's latest fixes on real processes.

**Symptom.** `manifest --write` ran for the hour in service, its request was repeated, and an operator reverted. The hour was published again.
A request without `revision` also restarted a cancelled one, and a follow-up into which a request was merged was not repeated after a loss of coverage.

**Cause.** Only [the search for withdrawn retrains](manifest-step-lets-repetition-undo-revert.md) ignored a first manifest. The queue compared `content_digest`.

**Fix.** A record also stores the digest that its files have without a manifest. An earlier retrain with that digest has the same files.

**Tests.** The last two in `tests/nodes/coordinator/test_manifest_changes.py`.

**Rejected.** `snapshot_key` ignores every manifest, including one whose `revision` announces a correction.

**Cost.** One more digest for each listing, and a field with a default in the stored input and record. No id changes.
