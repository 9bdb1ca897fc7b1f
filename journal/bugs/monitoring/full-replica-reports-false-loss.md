# A replica with a full disk reported a lost coefficient file

Found by a model that wrote none of the code, testing the fixes of replicas.

**Symptom.** `status` on it said that no reachable replica had the file, while both peers served it.

**Cause.** The replica's refusal to store a copy counted as the absence of one.

**Fix.** A replica with a disk problem reports no loss. The other replicas still do.

**Test.** `test_file_is_lost_only_if_no_peer_has_it` in `tests/storage/test_peer_downloads.py`.

**Cost.** While every disk is full, a real loss is not reported.
