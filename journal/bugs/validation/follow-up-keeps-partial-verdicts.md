# An automatic follow-up keeps the verdicts of the partial retrain

**Found by** a model that wrote none of the code, testing windows.

**Symptom.** A missing worker held all clicks of `hour-0`, so the window of `hour-1` skipped that snapshot. After the worker had returned, the follow-up
had a coverage of 100%, but still skipped `hour-0`.

**Cause.** The follow-up copies the partial retrain's input, including the verdicts that hold only because rows were missing.

**Failed attempt.** The follow-up started without those verdicts. One that skips the snapshot again then changes its id and returns to it, so the search for the
deadline and the probe had to change too. An independent review found three new bugs, of which the first is worse than this one, so it was undone:

- A repeated request followed the leftover alias, and published a coverage of 97.12% over one of 99.04%.
- The probe measured the short window, but the long one ran, and was still delayed at 75% after 200 s.
- After a cancelled repetition, the follow-up failed with "its files have changed".

**Test.** The expected failure `test_follow_up_includes_an_older_snapshot_whose_clicks_were_missing` in `tests/nodes/coordinator/test_follow_up.py`.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
