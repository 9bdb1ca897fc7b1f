# A hung listing blocked every model's retrains

Found by a model that wrote none of the code, testing known faults. When the listing before a publication hung, the
retrain showed "committing" and never yielded.

**Cause.** Only a listing that failed set a reason for waiting, and none had a timeout.

**Fix.** After 5 s, a listing makes its retrain delayed, with that reason, so it yields 15 s later. After 120 s, it is
abandoned and a new one starts. A large window may need longer, and two such retrains would then interrupt each other
forever. So both limits are at least twice the duration of the model's latest successful listing, which counts even if
it was abandoned. Doubling the limit after each timeout was rejected: a lasting hang would block the other models for
ever longer turns.

**Test.** `tests/nodes/coordinator/test_file_watcher.py`: `test_hung_listing_delays_the_retrain_and_is_replaced` and
`test_listing_that_always_exceeds_the_timeout_gets_more_time`.

**Cost.** In the original case, the other model was published 20 s after its submission. A blocked system call cannot be
cancelled, so each abandoned listing keeps its thread until the storage answers.
