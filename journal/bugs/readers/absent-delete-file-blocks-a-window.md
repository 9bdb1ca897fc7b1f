# An absent delete file of an older hour blocked every window that reached it

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** The intact newest hour stayed pending with "cannot read the table's log: FileNotFoundError".

**Cause.** The error lost its cause, so the window took it for a storage outage.

**Fix.** It keeps the cause, also for an absent deletion vector, so the hour is skipped. A truncated manifest still counts as an outage.

**Test.** `test_absent_delete_file_skips_only_its_hour`.

**Cost.** None.
