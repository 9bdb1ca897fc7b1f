# The list of retrains omitted recent ones

A model that wrote none of the code found it while testing windows with a damaged hour. `limit=9` listed fewer than the 9
retrains.

**Cause.** The list read twice `limit` records, on the assumption that a retrain leaves at most one alias.

**Fix.** It reads all stored records.

**Test.** `test_list_of_retrains_does_not_count_aliases`.

**Cost.** A request reads up to 100 finished records, whatever its `limit` (not measured).
