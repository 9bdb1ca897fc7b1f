# Frequent reverts starve a running retrain (open)

**Found by** the acceptance scenario `faults-3`, and reproduced by a model that wrote none of the code. With four reverts in the 1 s that a retrain took,
it was restarted 191 times in 60 s. It was published after the last revert.

**Cause.** The release gate compares the new rows with the model in service and its baseline, from sums that the rounds collect. A revert replaces both,
so it restarts the attempt.

**Failed attempt.** The new attempt started from the last round of the one that it replaced, so that only the gate's work was lost. The result was the
same: 184 restarts in 60 s, and no publication. The change was removed.

**What no fix can do.** The gate needs a pass over the rows with the model that is in service at the publication. If each revert names another version,
and they arrive faster than that pass, either a revert must wait or a model is published without that comparison.

**Not tried.** An attempt could run to its end, and restart only if another model is then in service. That helps only if reverts return to the same
version, delays the retrain after a single revert, and lets it store verdicts that rest on a withdrawn model.

**Test.** `test_revert_keeps_the_rounds_of_a_running_retrain` in `tests/control/test_known_issues.py` is an expected failure.
