# A wrong sampling rate outlasted its promotion's or its revert's correction

A model that wrote none of the code found it while testing sampling rates. A candidate corrected an hour's rate and was promoted,
but the next window used the old rate. Likewise the rate of a reverted retrain stayed in force, and one request without the rate
removed a healthy hour from later windows.

**Cause.** The records of publishing retrains overrode the model in service, in the order of their submission.

**Fix.** The last statement counts. A promotion, a revert and a repeated request for the model in service are statements too.

**Test.** `test_rate_of_a_candidate_counts_once_it_is_promoted` and `test_revert_or_repetition_states_a_rate_again`.

**Cost.** One field in a record.
