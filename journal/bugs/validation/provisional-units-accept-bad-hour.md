# After a partial first hour, wrong units were published and adopted (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate. One NaN excluded one file of the first
hour. In the second, a quarter of the prices were 1,000 times too large. It was published 17% worse, and the next hours were rejected.

**Cause.** With no complete snapshot of the model in service in the window, the newest snapshot alone revised the provisional units that
were to judge it.

**Fix.** Only snapshots of the model in service revise provisional units. The newest one joins them only if it has several sites, one of
which the last accepted snapshot lacked.

**Test.** `tests/validation/test_initial_units.py`.

**Cost.** If the excluded rows had other units, belong to no absent site and never return, the next hour needs one override.

**Still open.** If a site returns in the faulty hour, and no earlier snapshot is complete, the wrong units pass as that site's. The test
of that case is expected to fail.
