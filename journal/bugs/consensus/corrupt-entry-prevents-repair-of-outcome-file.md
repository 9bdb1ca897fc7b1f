# A corrupt outcome file stayed corrupt if an entry was corrupt too

**Found by** `make acceptance` (`faults-5`, seed 1): the final audit met a file of `history/outcomes` that was still corrupt 12 s after the
replica had logged its repair. A model that wrote none of the code, testing the repair, then showed it on three processes.

**Cause.** Such a file is rebuilt from all entries. The scrub did that before it had replaced the corrupt entries, so the rebuild failed, and nothing
repeated it before the next read or the next day's scrub. The scenario corrupts files of both kinds at once. That run's disks were not kept,
so this is inferred for it; the test shows the same log line and the same result.

**Fix.** The index remembers the damaged files, and the repair rebuilds them after the entries, all in one scan. If that scan meets a corrupt entry that no
scrub has found, the entries are scrubbed first. A commit no longer waits for such a scan.

**Test.** `test_outcome_files_are_repaired_after_a_corrupt_entry` in `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** Not measured. A file that a commit finds corrupt is rebuilt by the next read or maintenance pass, within 30 s.
