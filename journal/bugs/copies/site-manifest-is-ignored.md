# A site's manifest was ignored unless every site had one

A model that wrote none of the code found it, testing the readers. Three shards that one site's manifest listed were deleted,
and 70% of the rows were published with coverage 1.

**Cause.** The listing returned no manifest at all as soon as one root lacked it.

**Fix.** Each site's manifest applies to that site. Only a manifest in every root replaces the marker or the listing, because
one site's says nothing about another's shards.

**Test.** `test_manifest_of_one_site_counts_although_another_site_has_none` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** Such a snapshot gets a new retrain id, because its manifest now counts.
