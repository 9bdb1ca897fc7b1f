# After an upgrade, dropping a valuable offset was published

A model that wrote none of the code found it, testing the latest changes to the release gate.
In an hour whose coefficients were 1.5 times larger, a model without the offset was published 3.8% worse.

**Cause.** Without a stored constant, [the lost information](gate-rejects-offset-change-after-upgrade.md) is the only estimate of the
offset's worth. More predictable clicks could lower that estimate by 2% of the log-loss, on top of the candidate's measured gain.

**Fix.** Drift never lowers that estimate, and less predictable clicks raise it.

**Failed attempt.** Ignoring drift in both directions published a model 2.1% worse in a less predictable hour, which 1497da8 rejects.

**Test.** `test_more_predictable_clicks_do_not_hide_the_worth_of_an_offset_without_a_stored_constant` in
`tests/validation/test_substitute.py`.

**Cost.** Of 54 simulated changes of the offset after an upgrade, none that was over 1% worse was published, against one with 1497da8.
All 18 that renamed the offset or made it a feature were published, against 14. Six that dropped it and were under 0.3% worse were
rejected, against five.
