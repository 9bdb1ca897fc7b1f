# One start of a damaged replica hid every version after a corrupt entry

Found by a model that wrote none of the code, testing backups.

**Symptom.** The last disk had a corrupt `history/state` and a corrupt entry 8 of 25. After its service had started once, `backup --skip-damaged` exited 0 with 7 versions.

**Cause.** The start rebuilt the state up to the damaged entry, and stored it with a valid checksum. The backup looked beyond a gap only while the state was corrupt.

**Fix.** It does so whenever there is a later entry's file, because only committed entries get one. Without `--skip-damaged`, such a backup had exited 0 too, and now fails.

**Test.** `test_start_with_a_corrupt_state_hides_no_version_behind_a_damaged_entry` in `tests/storage/test_damaged_entries.py`.

**Cost.** One listing of the entries; not measured.
