# A single replica with a full disk was ready until a write failed

**Found by** a model that wrote none of the code, reviewing recovery. On a full tmpfs, `/readyz` of an idle replica answered 200.

**Cause.** The disk was checked only after a write had failed.

**Fix.** Every replica compares its free space with `min_free_bytes` each second. It still answers reads, and is ready again once there is room.

**Test.** `test_idle_replica_reports_a_full_disk_until_space_is_freed` in `tests/storage/test_full_disks.py`.

**Cost.** One `statvfs` a second. A leader with a full disk resigns before its next commit instead of at it.
