# A value that was damaged before its first read was served

Found by a review of the checks on etcd's database, and shown by a test that replaces a stored value by another with a valid checksum.

**Symptom.** The member served the other value until the next comparison of the databases, up to 5 s later.

**Cause.** A read is compared with the last one of the same revision, and a first read had none.

**Fix.** Each replica watches all keys, and records each value as etcd applies it. It reads every key when the watch starts.

The watch starts before the member's database is compared with the others', so that comparison verifies what was read, and the records last until the member stops.

**Failed attempts.** Starting the watch on the interval of the other background tasks missed the writes of the first second. Starting it when the member became ready left the
milliseconds after the comparison, and forgot the records whenever the quorum was lost.

**Test.** `tests/storage/consensus/test_unread_damage.py`. Its second test holds a member between the comparison and readiness.

**Cost.** One more watch on each replica; not measured by itself.
