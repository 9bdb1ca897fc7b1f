# After an upgrade, a change of the label was rejected

A model that wrote none of the code found it, testing upgrades from release 0.2.0. The new label's click rate was compared with the former one's.

**Cause.** The converted baseline had no label, so a change did not reset it.

**Fix.** It takes the label from the old checkpoint's settings.

**Test.** `test_the_baseline_holds_only_for_its_label` in `tests/validation/test_legacy_baseline.py`.

**Cost.** None.
