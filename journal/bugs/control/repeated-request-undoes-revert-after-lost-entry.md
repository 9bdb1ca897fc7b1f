# A repeated request undid a revert after a lost entry

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. The entry of a reverted publication was
damaged. After `backup --skip-damaged` and a restore, repeating that retrain's request published its snapshot again.

**Cause.** The publication's renewal had become a copy of a lost version. The search for withdrawn retrains followed the copy to its source, and skipped it.

**Fix.** The backup gives a copy of a lost version an outcome, so the copy stands for the retrain's last round and is found by its id. If the
window has changed, the request is compared with it as with an entry before format 4.

**Failed attempt.** Changing only the search made the request return an id for which no record could be read.

**Tests.** The last two of `tests/storage/test_damaged_entries.py`.

**Cost.** A copy's entry can have an outcome.

**If every entry is lost.** Nothing then shows which snapshot was in service. So while a republication is in service, and one of the last 1,000
versions between it and its source is lost without a copy, a request whose files all precede it needs `--allow-older`. A snapshot with a newer file runs.
This also refuses an old snapshot that was never trained on.

**If `--allow-older` replaced the lost retrain.** The model in service is then no republication. The same rule for every model would refuse a backlog of
new hours after any lost entry. But the gate's baseline, in the published checkpoint, still has the key of each accepted snapshot and the version at which
its retrain began, also with `gate = false`. So a request needs `--allow-older` if the baseline has its files, they are not those in service, and a version
has been lost since. A snapshot that was never in service runs. The last two tests of `tests/storage/test_incomplete_backups.py` show the two rules.

**Their cost and limits.** A request whose files precede the model in service reads that checkpoint once more (not measured). After a loss, other settings for a replaced
snapshot need `--allow-older` too. The second rule needs a readable checkpoint, which keeps all of only the last 24 accepted snapshots, and also examines only 1,000 versions.
