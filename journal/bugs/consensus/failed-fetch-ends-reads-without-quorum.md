# A fetch that failed just before the quorum ended disabled reads without a quorum

**Found by** a model that wrote none of the code, killing both peers of a lagging replica before they answered its fetch. It then answered 503 for versions that it had confirmed.

**Cause.** Any failure to reach the store's head counted as a sign of another history, and only a confirmation cleared that.

**Fix.** Only a head that is unreadable, of another cluster, rolled back or divergent counts. It still does so until a confirmation succeeds.

**Test.** `test_failed_fetch_of_a_new_head_is_no_conflict` in `tests/storage/test_replication.py`.

**Cost.** None.
