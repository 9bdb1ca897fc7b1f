# After a revert to an expired version, a 10-fold change of units stayed accepted

A model that wrote none of the code found it, testing reverts. An hour with a column times 10 was overridden by mistake and reverted. The next such hour
was published, with a tenth of the true coefficient.

**Cause.** The revert kept the units unless they had been replaced. An override of a change below about 50-fold widens them instead.

**Fix.** If a changed deviation enters the units by an override or under `gate = false`, the baseline keeps the earlier units, with
[the version](expired-revert-loses-baseline-of-unordered-names.md). A revert to an earlier model restores them. If it undoes two such changes, the
baseline counts as lost, and each retrain is rejected until one override.

**Tests.** `test_a_revert_undoes_the_override_of_a_tenfold_change_of_units` and the next test in `tests/validation/test_expired_reverts.py`.

**Cost.** After such a change, a checkpoint has 24 more bytes for each feature. A widening that an earlier release stored cannot be undone.

Closed for versions of release 0.5.0 by [storing the baseline in the entry](../../decisions/gate-inputs-in-entries.md), which also has the rule for older ones.
