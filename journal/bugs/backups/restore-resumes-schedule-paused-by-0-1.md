# A restore resumed a schedule that release 0.1.0 had paused

**Found by** a model that wrote none of the code, testing upgrades. After an upgrade, a new backup and a restore, the configured schedule ran and
replaced a revert. Neither command listed an omission.

**Cause.** Release 0.1.0 stored no revision with an override, so the backup's copy had revision 0 and did not count as newer than an empty store.

**Fix.** At equal revisions, a copy with overrides is newer than one without. Every later change, also a deletion, has a revision above 0.

**Test.** `test_pause_without_a_revision_is_restored` in `tests/storage/test_schedules.py`.

**Cost.** None.
