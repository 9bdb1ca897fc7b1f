# A rejected hour set the offset's range

A model that wrote none of the code found it, testing the latest changes to the release gate.
With `window = 3`, the first hour of a renamed offset was 4 too high, and was rejected. So were the next six healthy hours.

**Cause.** As an older snapshot of the next window, the rejected hour added its level, which then judged the newest snapshot.

**Fix.** Only the newest snapshot of a model that enters service adds a level. An older snapshot that is judged again keeps its own.
For an older snapshot, the newest one counts as an accepted level.

**Failed attempt.** Without that last rule, the rejected hour returned to the window while only one level was accepted, and a model 51%
worse was published.

**Tests.** `test_one_published_level_and_the_newest_snapshot_judge_an_older_one` and
`test_the_older_snapshots_of_a_window_add_no_offset_level_and_keep_their_own` in `tests/validation/test_offsets.py`.

**Cost.** A model that is retrained less often than snapshots arrive learns a narrower range. The effect was not measured.
