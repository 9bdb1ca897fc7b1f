# An empty file excused a site that was down

A model that wrote none of the code found it, testing sites, overrides and the release gate. A site with a third of the
rows wrote a file of 0 rows, and its worker was killed. The hour was published with coverage 1.

**Cause.** Any excluded split excused its site from `site_share`, even one that the leader had measured as empty.

**Fix.** The gate ignores a split that is known to have no rows or no weight.

**Test.** `test_an_empty_file_does_not_excuse_a_site_that_is_down` in `tests/validation/test_site_attribution.py`.

**Cost.** None.
