# A retrain was published after its cancellation was confirmed

**Found by** a model that wrote none of the code, testing requests and follow-ups on real processes.

**Symptom.** A window skipped a corrupt hour, so its id led to a new one, which was delayed. A repetition of the request returned the first id again.
Its cancellation succeeded, and the hour was published all the same. So it was if the repetition arrived while the marker was absent.

**Cause.** The repetition overwrote the alias with a second retrain, and a cancellation ended only one record.

**Fix.** A cancellation ends every unfinished retrain of the same request, and its `revision` must cover the last of those requests.
A [later request for other files](cancellation-ends-later-correction.md) is exempt.

**Rejected.** Merging the repetition into the alias's target would not try the skipped snapshot again, and would miss duplicates that have no alias.

**Test.** `test_cancellation_ends_every_retrain_of_its_request` in `tests/nodes/coordinator/test_concurrent_decisions.py`.

**Cost.** Cancelling the earlier of two such retrains needs a `revision`.
