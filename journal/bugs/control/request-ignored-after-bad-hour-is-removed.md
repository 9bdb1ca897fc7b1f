# After a revert, a retrain was ignored although a bad hour had been deleted

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.
The request returned the reverted retrain, and the command advised a revert to the model that contained the bad hour.

**Cause.** A repetition was recognized by the snapshots that both windows list, so every deletion counted as retention.

**Fix.** `classify_window_change` compares the names too. If the window has lost a snapshot, a 409 names it and `--allow-older`, which
retrains. The schedule never undoes the revert.

**Failed attempt.** A deletion before an older snapshot counted as a correction, and was retrained without the option, as the finder's
case expects. But [retention can leave the same files](../validation/retention-lets-repetition-undo-revert.md), and a repetition then undid the revert.

**Test.** `test_retention_that_keeps_an_older_healthy_snapshot_does_not_undo_a_revert` and the tests around it.

**Cost.** While a revert is in service, a pipeline that repeats a request after retention gets a 409 instead of the old id.
