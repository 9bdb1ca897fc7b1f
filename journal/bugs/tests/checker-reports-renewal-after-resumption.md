# The fault checker reported the renewal of a model that lacked a suspended site

**Found by** one run of `test_suspension_of_a_lost_site_violates_no_promise`: "version 43 omits site-1, which no operator had suspended".

**Cause.** Version 43 was the renewal of version 42, the last publication of the suspension. The scenario ends the suspension's versions at `latest_version`, which a renewal does not move.
A renewal also changes no model, and the next retrain had every site.

**Fix.** A renewal and a revert must have exactly the sites of the version that they repeat. Every other version must lie within the suspension, as before.

**Test.** `test_only_a_models_renewal_may_omit_a_site_after_its_resumption` in `tests/faults/test_checker.py`.

**Cost.** None.
