# A record that fitted on no disk kept every replica unready

**Found by** a model that wrote none of the code, reviewing recovery, and reproduced on three replicas with 1.3 MB above `min_free_bytes` each.
A retrain with 900 features needed 5.4 MB. All replicas became unready, so there was no leader to cancel it or to train the smaller models.

**Cause.** A replica stayed unready until the upload that it had refused would fit, although that upload was never committed.

**Fix.** A disk is full if it has no room for the largest blob that it already holds. Otherwise a refusal concerns only that upload: the replica
answers 413 and stays ready. If a majority answers so, the retrain fails with the sizes as its reason. If the others commit the version, the
replica's repair fails on it, and the replica is unready as before.

**Test.** `tests/history/test_full_disks.py`. On the same processes, the retrain failed, all replicas stayed ready and the next retrain was published.

**Cost.** A disk that fills gradually can fail a retrain instead of delaying it, while it has room for its largest blob but not for a whole round.
A refusal lists the sizes of the replica's blobs.
