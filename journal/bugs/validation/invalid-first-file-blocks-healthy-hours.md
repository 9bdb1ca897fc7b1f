# One invalid file in the first hour gets healthy hours rejected (open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
Without sites, one of 20 files had prices in another currency. One NaN excluded it from a model's first hour, and all four later
hours were rejected for their units.

**Cause.** The newest snapshot revises provisional units only if it has a new site.

**Attempts.** An earlier version let it always revise them, and passed this case. It also
[published and adopted wrong units](provisional-units-accept-bad-hour.md) in a minority of the rows, which look the same. The rejection
was kept, since an override ends it.

**No fix is possible.** Let the first hour have one unreadable file, and let one file of the second have prices that are 1,000 times larger.
If the unreadable file had such prices too, the second hour is healthy. If it had the usual ones, the second hour is faulty. The readable bytes are the same.
The same holds for a site that is down in the first hour and [returns with such prices](provisional-units-accept-bad-hour.md), and for the partial model
itself, which predicts that site well or badly according to rows that no worker has read. Only `minimum_coverage = 1` avoids it, by publishing no partial model.

**Test.** `test_complete_hours_are_accepted_if_the_first_lacked_the_only_file_of_a_site_in_another_currency` in
`tests/validation/test_initial_units.py` is expected to fail.
