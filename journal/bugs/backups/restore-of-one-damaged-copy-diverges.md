# `restore --skip-damaged` on only one replica gave it another history

**Found by** a model that wrote none of the code, testing restores. One machine's copy of a backup had a flipped bit, and was restored with the
option that the error recommended. No replica became ready, and each said that the restored histories differ.

**Cause.** The [placeholder that marked lost blobs](skipped-checkpoint-fails-every-later-backup.md) depended on the local damage.

**Fix.** The restored chain depends only on the backup's entries and the minimum version. Skipped blobs are listed in the replica's `state` instead.
At each start, a replica takes over its peers' lists, copies those of the blobs that a peer has, and keeps the rest as lost. No version requires a
lost blob, and a round that produces one again stores it.

**Rejected.** If the first leader appended the placeholder, every replica would also have to expire the versions before it, and backups would fail
until both had happened.

**Test.** `test_restores_of_intact_and_damaged_copies_have_one_history` and `test_skipped_blob_is_stored_when_a_round_produces_it_again` in
`tests/storage/test_backup_sources.py`.

**Cost.** `state` and the replicas' inventory have one more field. Such a restore no longer takes a version number.
