# A revert reset the client's model age

**Found by.** A model that wrote none of the code, testing the clients.

**Symptom.** `get_model_age_seconds()` gave 0 s after a revert to a model that was 10 s old.

**Cause.** `Last-Modified` had the time of the copy.

**Fix.** A read follows the copy to the round that computed it, and sends that round's time. Answers to writes omit the header.

**Test.** `test_revert_keeps_the_age_in_the_metrics_and_in_the_client`.

**Cost.** Serving a reverted, promoted or overridden model confirms the head once more for each copy in its chain. Not measured.
