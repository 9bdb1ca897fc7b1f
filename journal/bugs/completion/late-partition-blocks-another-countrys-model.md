# A late partition that `where` cannot match blocks the model

Found by a model that wrote none of the code, training one model for each country.

**Symptom.** The manifest listed `country=de` and `country=us`, and the latter had not arrived. The model of `country = 'de'` stayed at coverage 50%.

**Cause.** `prune_snapshot` pruned nothing unless every shard had listed files.

**Fix.** A shard without files is pruned by its name. One that can match stays in the denominator. Any listed file shows whether a stored
column overrides the key, and without one nothing is pruned.

**Test.** `test_a_late_partition_counts_only_if_it_can_match` in `tests/datasets/tables/test_partitions.py`.

**Cost.** One footer read for each listing of such a snapshot; not measured.
