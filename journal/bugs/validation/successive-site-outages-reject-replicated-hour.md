# One site's outage after another's got complete hours rejected

A model that wrote none of the code found it, testing recent changes to the release gate. Each file was on the disks of
two of three sites. `west` was down for one hour and `north` for the next two, which had coverage 1 and were rejected
with "site 'north' has no rows".

**Cause.** While `west` was down, the surviving copies looked like the own rows of the other sites, and entered the
baseline as their shares and click rates.

**Fix.** Accepted traffic records which sites were replicated, and how many workers of each site with shared rows held
files. While a site has fewer of those than in one of the last 24 snapshots, the replicated sites stay replicated: their
shares are not recorded, and their click rates are neither recorded nor compared. A replicated site that is down is not
required.

**Test.** `test_successive_outages_of_replicated_sites_do_not_reject_complete_snapshots` and
`test_surviving_copies_do_not_set_the_click_rate_of_a_site` in `tests/validation/test_site_attribution.py`.

**Cost.** Accepted traffic has two more fields, with defaults. A second pass over the splits of each judged snapshot (not
measured). After a holder of copies is removed for good, replicated sites are not compared for 24 snapshots. Copies that
none of the last 24 snapshots has shown are unknown to the gate.
