# A revert to a very old version gets healthy hours rejected

A model that wrote none of the code found it, testing reverts. After 740 healthy hours and a revert to the third, each hour was rejected
until an override, which the message names.

**Cause.** The baseline reaches back 724 snapshots. The revert withdraws all of them, and the old version's own checkpoint has expired.

**Fix.** None was attempted. Nothing remains to judge the next hour by, so the gate fails closed.

**Test.** The expected failure `test_a_healthy_hour_is_published_after_a_revert_to_before_every_remembered_snapshot` in `tests/validation/test_expired_reverts.py`.

Closed for versions of release 0.5.0 by [storing the baseline in the entry](../../decisions/gate-inputs-in-entries.md), which also has the rule for older ones.
