# A schedule ignored nested date directories silently

**Found by** a model that wrote none of the code, testing connectors. A schedule without a pattern never submitted `2027/03/01/23`, and `status` had no problem.

**Cause.** The search for a first snapshot descends only through `key=value` directories, and the check for ignored snapshots needed a known one.

**Fix.** While a model has no snapshot, the schedule looks once in each due time for a marker below the last two top-level directories. `status` names it, with the
remedies, if its inner names are times, or if both directories have such markers. A first snapshot's marked shard, such as `hour-1/us-east-1`, is not reported,
unless it is named like a time, as `hour-1/00` is.

**Rejected.** Following the marker could [take a shard for the snapshot](schedule-takes-one-region-for-snapshot.md).

**Tests.** `test_nested_marker_is_found_unless_it_may_be_a_shard_of_a_first_snapshot` in `tests/nodes/coordinator/test_discovery.py`, and
`test_schedule_names_a_nested_marker_until_a_pattern_has_set_the_depth` in `tests/nodes/coordinator/test_schedule_progress.py`.

**Cost.** At most 96 directories are examined in each due time, until the model has a snapshot. A first marker that appears later is reported at the next due time.
