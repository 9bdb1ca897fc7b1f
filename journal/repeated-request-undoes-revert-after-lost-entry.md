# A repeated request undid a revert after a lost entry (partly open)

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. The entry of a reverted publication was
damaged. After `backup --skip-damaged` and a restore, repeating that retrain's request published its snapshot again.

**Cause.** The publication's renewal had become a copy of a lost version. The search for withdrawn retrains followed the copy to its source, and skipped it.

**Fix.** The backup gives a copy of a lost version an outcome, so the copy stands for the retrain's last round and is found by its id. If the
window has changed, the request is compared with it as with an entry before format 4.

**Failed attempt.** Changing only the search made the request return an id for which no record could be read.

**Tests.** The last two of `tests/history/test_damaged_entries.py`.

**Cost.** A copy's entry can have an outcome. If a publication is lost with its renewal and every copy, nothing shows that it was in service, and its request runs as a new one.
