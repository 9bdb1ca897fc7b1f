# A request for hour-23 failed the scheduled hour-00 that waited

A model that wrote none of the code found it while testing the previous fixes to requests. With the pattern `hour-%H`, the old
hour stayed in service, and the schedule did not repeat the new one.

**Cause.** The queue ordered the two by name, and did not know the cycle of the names.

**Fix.** Such a scheduled retrain stores its pattern and the time that it names. A requested name stands for the nearest time that
has it. The request supersedes the scheduled retrain only if that time is later, and at most one interval ahead of the clock. If
it is earlier, the request counts as older.

Ignoring the names was rejected earlier, because a late scheduled hour would then replace a newer requested one.

**Test.** `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** One field in a record. The model in service is [ordered by the same cycle](next-due-time-replaces-promotion.md).
