# The rows of a late site entered windows without a verdict

A model that wrote none of the code found it, testing sites, overrides and the release gate. A site with 8% of the rows
was down during an hour in which one of its columns was multiplied by 1,000. Once it returned, three windows were
published with those rows, and that column's coefficient fell from 0.80 to 0.0007.

**Cause.** A snapshot was remembered as accepted once 90% of its bytes had been judged.

**Fix.** It is remembered only if no split that may have rows was excluded. Until then each window judges it again, and
its accepted traffic is replaced in place, so a long outage does not push other snapshots out of the baseline.

**Test.** `test_rows_that_were_excluded_are_judged_once_their_site_returns` in
`tests/validation/test_baseline_changes.py`.

**Cost.** The workers score an incomplete snapshot in every window (not measured). Accepted traffic stores its
snapshot's key. A snapshot that release 0.3.0 accepted in part is not judged again, because its checkpoint does not say
which those are.
