# A leader that was cut off from a site kept its lease if the sites' shards had the same names

**Found by** a model that wrote none of the code, testing sites. With `site_roots`, the retrain stayed delayed at 50%, although both followers
reached every worker.

**Cause.** The count of reachable workers took `east/shard-0` and `west/shard-0` for a worker and its standby.

**Fix.** Where each site has its own files, the count distinguishes the sites.

**Test.** `test_workers_of_one_shard_name_count_once_unless_their_sites_have_other_files` in `tests/nodes/coordinator/test_handover.py`.

**Cost.** None.
