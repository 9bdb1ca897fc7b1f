# During a suspension, a model without the site replaces the same snapshot's complete model

Found by a model that wrote none of the code, testing clients' requests.

**Symptom.** hour-1 was published with three sites. One was suspended, and hour-1 was requested with another `l2`. A model of 8,000 rows
replaced that of 12,000.

**Cause.** The rule was part of the test for a repetition, so it held only for the same retrain id and the same remaining files.

**Fix.** Each publication records its sites in the snapshot's record. While one of them is suspended, a publishing retrain of that snapshot
gets 409, whatever its settings or files, and one that was already queued ends as superseded, with the same reason. A repetition of a complete
retrain still returns its outcome. Each term first records the sites of the retained published retrains, which 0.5.0 did not.

**Tests.** `tests/control/test_sites.py`, and the scenario "suspensions" of `tests/control/search.py`.

**Cost.** During a suspension, a correction of such a snapshot needs a candidate and a promotion; not measured.
