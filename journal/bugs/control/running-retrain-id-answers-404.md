# The id of a running retrain answered 404

A model that wrote none of the code found it while testing retrains whose skipped snapshot is rewritten while they run.

**Cause.** The retrain returned to an earlier id while a reader followed its aliases one by one. The reader took the repeated id
for a cycle.

**Fix.** A reader follows each id up to 10 times.

**Test.** `test_reader_follows_a_retrain_that_returns_to_an_earlier_id`.

**Cost.** None.
