# After a revert to an expired version, the gate judged by the withdrawn mistake

**Found by** a model that wrote none of the code, testing the operator's tools. A model with another label, or with a column in wrong units, was
reverted after the earlier version's checkpoint had expired. The next faulty hour was published, and the healthy one after it rejected.

**Cause.** Such a revert keeps the withdrawn checkpoint, less the snapshots that only it accepted. With another label, the retrain took that for a
change of label and started without any baseline. The columns' units were always dropped, so the next hour defined them.

**Fix.** The units are kept if they have never changed. If they have, or the labels differ, the baseline counts as lost: each retrain is rejected
with that reason until one is overridden.

That review then showed that an overridden rewrite of the reverted hour itself stayed accepted, because snapshots were withdrawn by the order of their names.
A second rule on names failed too, so they are now [withdrawn by version](expired-revert-loses-baseline-of-unordered-names.md).

**Rejected.** Keeping every published checkpoint would make the history's size unbounded. The stored history of units does not say at which
snapshot they changed.

**Test.** `test_revert_to_an_expired_version_does_not_judge_by_a_mistake` in `tests/storage/test_gate_commands.py`. The next test is an expected
failure for the healthy hour, for which the independent review's script also still exits 1.

**Cost.** One override, in a revert to a model that left service over `record_retention_hours` ago.

Closed for versions of release 0.5.0 by [storing the baseline in the entry](../../decisions/gate-inputs-in-entries.md), which also has the rule for older ones.
