# A wrong sampling rate outlasted its promotion's or its revert's correction

A model that wrote none of the code found it while testing sampling rates. A candidate corrected an hour's rate and was promoted,
but the next window used the old rate. Likewise the rate of a reverted retrain stayed in force, and one request without the rate
removed a healthy hour from later windows.

**Cause.** The records of publishing retrains overrode the model in service, in the order of their submission.

**Fix.** Each model stores one map from a snapshot to the rate that was stated last. The transaction that finishes or supersedes a
retrain writes it, and so do a promotion, a revert and a repeated request for the model in service. Admission does not, because a
mistaken request that is cancelled would then replace the correct rate. The published checkpoint keeps the older rates, and
survives a restore.

**Test.** `test_rate_of_a_candidate_counts_once_it_is_promoted` and `test_revert_or_repetition_states_a_rate_again`.

**Cost.** The stored state has up to 100 rates for each model, and 2,000 in all. After an upgrade they are taken from the records.
