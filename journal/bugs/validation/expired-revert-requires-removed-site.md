# A revert to an expired version required a site that had left the configuration

A model that wrote none of the code found it, testing reverts. A site closed, its absence was overridden, and it was removed from `site_roots`.
After one more hour and a revert to an expired version, every healthy hour was rejected for lacking that site.

**Cause.** The revert [restored the retired site](expired-revert-keeps-site-retired.md). The removal from the configuration had already been applied,
but not to the stored retirements.

**Fix.** That removal also deletes the site from the retirements.

**Test.** `test_a_revert_does_not_require_a_site_that_has_left_the_configuration` in `tests/validation/test_expired_reverts.py`.

**Cost.** If the site is configured again, such a revert does not require it until a published hour has its rows.
