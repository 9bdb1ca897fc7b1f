# Losing a site and the leader got every later hour rejected

A model that wrote none of the code found it, testing sites, overrides and the release gate. Two sites read one
directory. After one of them and the leader were killed during a retrain, every later hour trained on all rows and was
rejected with "site 'west' has no rows".

**Cause.** The new leader saw one site, so it took the files for unshared, and stored the old allocation as the sites'
shares.

**Fix.** A file without a site that workers read from the leader's storage belongs to no site, however many are
connected. A file on the workers' disks belongs to a site only if no other site has a copy or has loaded it. A site that
is down is not required while most of its rows have copies elsewhere.

**Test.** `test_the_loss_of_a_site_and_the_leader_does_not_store_the_allocation_as_site_shares` in
`tests/validation/test_site_attribution.py`.

**Cost.** None.
