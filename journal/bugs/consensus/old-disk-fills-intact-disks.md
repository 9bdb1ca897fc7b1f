# An old disk filled the intact disks with expired records

**Found by** a model that wrote none of the code, restarting all replicas, one on a disk from one retention period earlier. Both intact replicas became
full and unready for up to 15 minutes.

**Cause.** The catch-up copied every blob that was on a minority. That included the old disk's expired records, its vectors and pruned coefficient files.

**Fix.** From a peer that is behind, a replica omits the blobs that its own entries show to be obsolete. It copies the newest peer first, so that it has
those entries. A blob that no entry names may belong to a saved commit, and is still copied.

**Test.** `test_catch_up_copies_no_expired_record_or_pruned_file_from_an_old_disk` in `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** The catch-up reads the entries since the old disk's oldest record (not measured). If a saved commit that no disk has indexed uses such a blob
again, as a revert can its checkpoint, the repair copies it after the replica is ready.
