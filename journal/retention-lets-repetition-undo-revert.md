# Retention let a repetition undo a revert if it kept an unfit hour (partly open)

A model that wrote none of the code found it while testing repeated requests. A rejected hour was kept for an investigation while
retention deleted a newer one, and the repeated request replaced the revert.

**Cause.** A snapshot that was deleted before an older one counted as an operator's correction.

**Fix.** That holds only if the window uses the older one. Otherwise the request is refused, and the error names `--allow-older`.

**Test.** `test_unfit_snapshot_that_outlasts_retention_does_not_make_that_a_correction`.

**Cost.** None. A healthy snapshot that retention exempts still looks like a correction: the files are the same as after one.
