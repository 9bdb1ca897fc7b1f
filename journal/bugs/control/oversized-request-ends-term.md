# A label or a marker of 1 MB ended the leader's term

A model found it while writing tests for the known issues. The client's retries then ended the following terms too.

**Cause.** The size of a transaction was first checked when it was saved, and every error there ended the term, since a failed
write may still be applied. The limit on a retrain covered its input, but its record and its model's state repeat the label.

**Fix.** `label`, `weight` and `offset` have at most 1,024 bytes, and `marker` 255. All other values were already bounded, or are
stored only in the input. A transaction that is too large is never sent, so the leader reads its queue again and fails only the
request, with 413, or the retrain. An automatic follow-up that cannot be queued is not tried again in that term.

**Test.** `tests/nodes/coordinator/test_oversized_writes.py` covers a submission, a waiting retrain, a commit, an outcome, a revert and
a follow-up.

**Cost.** Longer values get a 400. Values that are already stored stay readable.
