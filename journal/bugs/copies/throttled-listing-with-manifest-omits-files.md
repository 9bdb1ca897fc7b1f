# A throttled listing was taken for an empty one

A model that wrote none of the code found it, testing object storage. While the replica's LIST requests got 503, a snapshot
whose manifest omitted files was published with 4,000 of 10,000 rows.

**Cause.** With a manifest, every listing error meant that the replicas have no access to the files. The check before
publication then compared two empty listings.

**Fix.** Only denied access has that meaning, and only an absent directory is empty. After any other error, the retrain
waits.

**Test.** `test_failed_listing_is_not_an_empty_one_unless_access_is_denied` in `tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** A retrain with a manifest now waits for an outage of the listing to end.
