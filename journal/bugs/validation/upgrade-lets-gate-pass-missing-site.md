# After an upgrade, an hour without a site passed

A model that wrote none of the code found it, testing upgrades from release 0.2.0. Two hours that lacked half of the rows were published.

**Cause.** The converted baseline had no site shares, so no site was required.

**Fix.** The shares come from the old checkpoint's own rows: its shards in format version 1, and its split table in version 2.

**Test.** `test_the_sites_of_the_last_hour_are_required` in `tests/validation/test_legacy_baseline.py`.

**Cost.** A site that is retired together with the upgrade needs one override.
