# After a partial first hour, every complete hour was rejected

A model that wrote none of the code found it, testing sites. A site with 7% of the rows had its prices in another currency, and was
down during the first retrain. The follow-up and every later hour were rejected for their units, and the partial model stayed in service.

**Cause.** The gate took the units of a part of a snapshot for those of the whole. It did the same for a column that was added during
an outage, and for units that an override adopted during one.

**Fix.** A column's units are provisional until a complete snapshot has been accepted with it. The snapshots of the model in service
are measured again with the rows that have returned, and their majority replaces provisional units. A complete newest snapshot votes
too [if a site has returned](provisional-units-accept-bad-hour.md), unless its typical magnitude has changed, which a minority of rows cannot cause. A tie keeps the units. While any are
provisional, a verdict on an older snapshot holds only for its submission.

**Rejected.** Learning nothing from partial snapshots would disable the check wherever one file of every hour is unreadable.

**Tests.** `tests/validation/test_provisional_units.py`.

**Cost.** The baseline gains a list of columns. If the missing rows never return, the first complete hour is believed about a small site's
units. Units that an earlier release learned count as complete, and may need one override.
