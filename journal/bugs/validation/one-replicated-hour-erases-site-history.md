# One hour with cross-site copies erased a site's history

A model that wrote none of the code found it, testing recent changes to the release gate. `north` had a third of two
hours, and `east` had a copy of its file of the second. The third hour had no file of `north`, and was published.

**Cause.** A snapshot in which most of a site's rows had copies removed that site from all accepted shares.

**Fix.** The shares are kept. Replication excuses a site only while it has no responsive worker, and only until a later
snapshot shows that it owns its rows.

**Test.** `test_a_replicated_snapshot_excuses_only_an_outage_while_it_is_the_latest` in
`tests/validation/test_site_attribution.py`.

**Cost.** A site that owned rows in one of the last 24 snapshots is required if its workers respond and have no file,
even if other sites have copies. A site that is down right after a replicated snapshot is assumed to have copies.
