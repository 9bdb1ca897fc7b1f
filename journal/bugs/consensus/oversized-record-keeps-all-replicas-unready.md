# A record that fitted on no disk kept every replica unready

**Found by** a model that wrote none of the code, reviewing recovery, and reproduced on three replicas with 1.3 MB above `min_free_bytes` each.
A retrain with 900 features needed 5.4 MB. All replicas became unready, so there was no leader to cancel it or to train the smaller models.

**Cause.** A replica stayed unready until the upload that it had refused would fit, although that upload was never committed.

**Fix.** A disk is full if it has no room for the largest blob that it already holds. Otherwise a refusal concerns only that upload: the replica
answers 413 and stays ready. If no majority stores it, the retrain is delayed with the sizes as its reason, and can be cancelled. If the others commit the version, the
replica's repair fails on it, and the replica is unready as before.

**Test.** `tests/storage/test_full_disks.py`.

**Failed attempt.** At first a majority's refusal failed the retrain, which [also failed ordinary ones](nearly-full-disks-fail-ordinary-retrain.md).

**Cost.** A refusal lists the sizes of the replica's blobs.
