# A first manifest let a repeated request undo a revert

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** After a revert and an upgrade, `manifest --write` ran for each snapshot. Repeating the withdrawn hour's request then published it again.

**Cause.** A stored manifest is part of a snapshot's identity, so the same files with a new manifest counted as corrected.

**Fix.** The search for withdrawn retrains also matches the identity that the listed files have without a manifest. No id or stored digest changes.

**Tests.** `tests/nodes/coordinator/test_manifest_changes.py`.

**Cost and limits.** A manifest that replaces another is still a correction, since its hashes or its `revision` may announce one. An earlier release's
retrain [is an exception](rewritten-manifest-lets-repetition-undo-revert.md). So is a first one if the replicas cannot list every shard.
