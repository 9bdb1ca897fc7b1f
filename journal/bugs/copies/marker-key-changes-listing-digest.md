# The marker's identity in a listing's digest caused two bugs

Found by a model that wrote none of the code, testing [the fix](previous-marker-completes-half-written-shard.md) that introduced it.

**Symptoms.** With the workers upgraded first, a leader of release 0.5.0 stored the longer digest, and the upgraded leader published the unchanged files of `latest` again. And touching a marker
every 0.1 s starved a retrain, because each touch was another listing whose files had to be confirmed.

**Fix.** The digest covers only the files again. A worker resends its inventory if the marker differs, and the leader keeps the fingerprints. A marker with a placeholder time has no identity,
because each rewrite of it looks the same.

**Test.** `tests/nodes/worker/test_marker_identity.py`.

**Cost.** None.
