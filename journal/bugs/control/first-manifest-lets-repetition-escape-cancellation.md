# After a first manifest, a repetition escaped a cancellation

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A snapshot gained a manifest during its retrain. A repetition of the request superseded that retrain, so cancelling it had no effect, and the repetition published.

**Cause.** `_supersedes` compared `content_digest`, which a manifest changes, and so took the repetition for a correction.

**Fix.** It uses `has_content`, as the other comparisons do. Both retrains stay queued, and a cancellation ends both.

**Test.** `test_cancellation_ends_a_repetition_whose_snapshot_has_only_gained_a_manifest` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Cost.** The first retrain continues until its next listing, and then becomes the second.
