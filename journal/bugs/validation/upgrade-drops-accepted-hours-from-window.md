# After an upgrade, a window dropped accepted hours

A model that wrote none of the code found it, testing upgrades from release 0.2.0. An hour that an override had accepted was skipped for its click rate.

**Cause.** The old checkpoint has no keys of accepted snapshots, so each was compared with the last hour alone.

**Fix.** An older snapshot of the old model's window stays if it still has the row count and the clicks in that checkpoint's split table. It
does not extend the accepted range. Its entropy is still judged, because the old release checked only that of the whole window.

**Test.** `test_the_hours_of_the_last_window_stay_unless_they_were_rewritten` in `tests/validation/test_legacy_baseline.py`.

**Cost.** A late hour with a wrong click rate, which the old release trained on without a check, stays until it leaves the window.
