# A verdict on a part of a snapshot outlasted an outage

A model that wrote none of the code found it, testing sites. An hour was rejected for its units while a small site with another
currency was down. Later windows skipped its healthy files without judging them again.

**Cause.** The coordinator stored the verdict whatever the coverage was.

**Fix.** [An earlier fix](failed-retrain-excludes-repaired-snapshot.md) covers it: a verdict is stored only if no shard was missing.

**Tests.** `tests/validation/test_partial_verdicts.py`.

**Cost.** The hour of the outage is still rejected. Its model has seen none of that site's prices, and would predict them badly.
