# A late older hour made a retired site required again

A model that wrote none of the code found it, testing sites, overrides and the release gate. An hour without a closed
site was overridden. Then the hour before it completed, and the next hours were rejected for that site.

**Cause.** The late hour's site shares were appended to the baseline as if it were the most recent.

**Fix.** A snapshot that is accepted after a newer one keeps shares only for the sites of the newest accepted one, and
for those that it still had itself.

**Test.** `test_a_late_snapshot_does_not_undo_the_retirement_of_a_site` in `tests/validation/test_baseline_changes.py`.

**Cost.** None.
