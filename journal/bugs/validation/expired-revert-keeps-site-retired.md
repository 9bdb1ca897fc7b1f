# A revert to an expired version left a site retired

A model that wrote none of the code found it, testing reverts. An hour without one site was overridden by mistake and reverted. The next hour
without that site was published.

**Cause.** The override deleted the site from every accepted snapshot, and the revert had only that checkpoint.

**Fix.** Each snapshot keeps what an override removes, with [its version](expired-revert-loses-baseline-of-unordered-names.md). A revert to an earlier model restores it.

**Test.** `test_only_a_revert_to_before_its_retirement_requires_a_site_again` in `tests/validation/test_expired_reverts.py`.

**Cost.** A field with a default in each accepted snapshot. A retirement that an earlier release stored cannot be undone.

Closed for versions of release 0.5.0 by [storing the baseline in the entry](../../decisions/gate-inputs-in-entries.md), which also has the rule for older ones.
