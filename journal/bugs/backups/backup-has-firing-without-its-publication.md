# A backup held a finished due time without its publication

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. A scheduled retrain ended while a backup
ran. The restored schedule never submitted it, and the previous model stayed in service.

**Cause.** The backup chose its last version, and then read schedules that covered a later one. Reading them first would not suffice, because a replica
writes them before it indexes a version.

**Fix.** A finished due time is stored with its model's published version, and a backup that ends before that version drops it.

Two faults nearby were found by reading the code, and reproduced in tests:

- A scheduled retrain that was queued again after a failed attempt counted as finished. A queued id is now never finished.
- A replica that was restored from a copy with a damaged `schedules` could advance the store first, which overwrote the others' pause. It adopted
  a peer's schedules only together with an entry that it lacked. It now always adopts newer ones before it reads the store.

**Tests.** `tests/storage/test_schedules.py`.

**Cost.** `firings` in `history/schedules` gain `published_version`. A cancelled scheduled retrain runs again after a restore if its model was published
between the backup's choice of its last version and its read of the schedules.
