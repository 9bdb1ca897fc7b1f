# A slow peer blocked the download from a fast one

Found by a model that wrote none of the code, testing the fixes of replicas.

**Symptom.** A restarted replica fetched a coefficient file at 10 kB/s, and served no model for over 75 s. 0.5.0 took 17 s.

**Cause.** Downloads had begun to time out only without progress, and the next peer was asked only after a failure.

**Fix.** After each 10 s, a further peer's download runs beside the earlier ones. The first to finish ends them.

**Test.** `test_slow_peer_does_not_block_the_download_from_another` in `tests/storage/test_peer_downloads.py`.

**Cost.** A download that takes over 10 s shares the replica's link with further ones. The time was not measured.
