# One invalid file in the first hour gets healthy hours rejected (open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
Without sites, one of 20 files had prices in another currency. One NaN excluded it from a model's first hour, and all four later
hours were rejected for their units.

**Cause.** The newest snapshot revises provisional units only if it has a new site.

**Attempts.** An earlier version let it always revise them, and passed this case. It also
[published and adopted wrong units](provisional-units-accept-bad-hour.md) in a minority of the rows, which look the same. The rejection
was kept, since an override ends it.

**Test.** `test_complete_hours_are_accepted_if_the_first_lacked_the_only_file_of_a_site_in_another_currency` in
`tests/verdicts/test_partial_first_hour.py` is expected to fail.
