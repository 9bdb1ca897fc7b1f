# After a revert, one damaged old entry blocked every new hour

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.
A single replica answered each submission with 503.

**Cause.** The search for a reverted retrain of the same request read up to 24 publications, and any read error failed the submission.

**Fix.** An unreadable entry ends the search if the search or the queue's records have reached a published snapshot that is not newer than the
requested one. Otherwise the entry may be the repeated retrain, and the submission still fails.

**Test.** `test_damaged_entry_does_not_block_a_new_hour_after_a_revert`.

**Cost.** A retrain that was published out of order, has no record, and lies behind the unreadable entry is recognized only by its id.
