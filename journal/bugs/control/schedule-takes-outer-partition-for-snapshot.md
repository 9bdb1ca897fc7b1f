# A schedule took one shard or time zone for the snapshot

**Found by** a model that wrote none of the code, testing schedules. It published `shard=1/hour=2` and `hour=2/timezone=utc-8`, each with 3,000 of 6,000 rows and coverage 1.
Another found that `train mandate_id=200124/hour=1 --window 4` read the previous id's rows.

**Cause.** Discovery did not check the first component of a nested name, and `is_time_partition` matched substrings.

**Fix.** A unit of time must end a word of the key, apart from suffixes such as `stamp`. Words such as `mandate` and `runtime` are excluded.
A new schedule submits nothing, and `status` says why, if the outer key is no unit of time, its value is no date, and the root has several values of it.

**Tests.** `tests/nodes/coordinator/test_discovery.py`.

**Cost.** A new schedule over `batch=7/hour=1` needs a pattern or one retrain by hand. A sole outer directory is still accepted, so that `version=2/hour=1` works;
so is a first shard whose siblings do not exist yet.

**Open.** `status` does not report an ignored marker such as `2027/03/01/06/_SUCCESS` if two later directories exist without one, because the search takes two names
at each level. No fix was tried. The same file has an expected failure.

**Closed** by [snapshot patterns](../../decisions/snapshot-patterns.md): discovery finds that marker.
