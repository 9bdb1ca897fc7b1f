# After an upgrade during a suspension, the resumed site's old files were published

**Found by** a model that wrote none of the code, testing the upgrade.

**Symptom.** Release 0.5.0 published `latest`, and again with the site east suspended. After the upgrade and `site resume`, a later time was published with east's rows of the first.

**Cause.** The [derived summaries](upgrade-accepts-files-of-previous-time.md) came from the name's last attempt, whose listing omits suspended sites. So nothing dated east's files.

**Fix.** Such a site gets the bound that objects have: a file that was modified before that attempt's last round counts as one of an earlier time.

**Failed attempt.** With the attempt's own time in that bound, a repeated request for that time still published the old files.

**Test.** `test_files_of_a_site_that_was_suspended_must_be_written_after_the_last_round` in `tests/upgrade/test_published_files.py`.

**Cost.** Files that such a site wrote for that time or the next before that round must be rewritten, or need `--allow-older`.
Windows skip those hours for one cycle: one had 64,000 rows instead of 128,000.
