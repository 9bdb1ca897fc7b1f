# A repeated request undid a revert after a lost entry

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. The entry of a reverted publication was
damaged. After `backup --skip-damaged` and a restore, repeating that retrain's request published its snapshot again.

**Cause.** The publication's renewal had become a copy of a lost version. The search for withdrawn retrains followed the copy to its source, and skipped it.

**Fix.** The oldest readable copy stands for a lost round. It has the retrain's id and model, so the request is compared as for an entry before format 4.

**Test.** `test_intact_copy_stands_for_a_lost_publication` in `tests/history/test_damaged_entries.py`.

**Cost.** None. If a publication is lost with its renewal and every copy, nothing shows that it was in service, and its request runs as a new one.
