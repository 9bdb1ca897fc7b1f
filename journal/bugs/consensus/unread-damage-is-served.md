# A value that was damaged before its first read was served

Found by a review of the checks on etcd's database, and shown by a test that replaces a stored value by another with a valid checksum.

**Symptom.** The member served the other value until the next comparison of the databases, up to 5 s later.

**Cause.** A read is compared with the last one of the same revision, and a first read had none.

**Fix.** Each replica watches all keys, and records each value as etcd applies it. It reads every key when the watch starts.

**Failed attempt.** Starting the watch on the interval of the other background tasks missed the writes of the first second.

**Limit.** Damage with a valid checksum can still pass in the milliseconds between a member's verification and the start of that watch. A record is written once, so no lost, torn or
stale write of the same database produces one.

**Test.** `tests/storage/consensus/test_unread_damage.py`.

**Cost.** One more watch on each replica; not measured by itself.
