# A repeated request undid a revert after a lost entry (partly open)

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. The entry of a reverted publication was
damaged. After `backup --skip-damaged` and a restore, repeating that retrain's request published its snapshot again.

**Cause.** The publication's renewal had become a copy of a lost version. The search for withdrawn retrains followed the copy to its source, and skipped it.

**Fix.** The backup gives a copy of a lost version an outcome, so the copy stands for the retrain's last round and is found by its id. If the
window has changed, the request is compared with it as with an entry before format 4.

**Failed attempt.** Changing only the search made the request return an id for which no record could be read.

**Tests.** The last two of `tests/history/test_damaged_entries.py`.

**Cost.** A copy's entry can have an outcome.

**If every entry is lost.** Nothing then shows which snapshot was in service. So while a republication is in service, and one of the last 1,000
versions between it and its source is lost without a copy, a request whose files all precede it needs `--allow-older`. A snapshot with a newer file runs.
The last test of `tests/history/test_incomplete_backups.py` shows both. This also refuses an old snapshot that was never trained on. It does not
cover a lost retrain that `--allow-older` replaced.
