# After a revert, a retrain was ignored although older hours had been backfilled

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.

**Cause.** A repetition was recognized by the snapshots that both windows list, so a new one made no difference.

**Fix.** Snapshots that extend a short window beyond its oldest one are a correction, and are retrained. One that fills a gap may
only have arrived late, so the request gets a 409 that names it and `--allow-older`.

**Test.** `test_backfilled_snapshot_is_retrained_after_a_revert` and
`test_request_after_retention_or_a_late_snapshot_needs_allow_older`.

**Cost.** Filling a gap on purpose needs `--allow-older`. The finder's control run does that and expects a retrain, so it
reports the 409 as a failure. Retraining there would let a late hour and a blind repetition undo a revert.

**A second opinion.** The original case's control writes a late hour into the window, and expects a retrain. It now gets the 409. A model that did
not write the fix agrees with that: a blind repetition would look the same, and must not undo the revert.
