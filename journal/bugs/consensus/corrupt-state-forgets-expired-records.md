# After a corrupt `history/state`, expired records counted as missing

A model that wrote none of the code found it, damaging the files of a single replica with a size limit. The replica was ready, but `audit` and `backup` failed with
"has not been received from the other replicas".

**Cause.** The state was rebuilt from the entries, which do not show what has expired. Deleted records take no space, so the size limit did not expire them again.

**Fix.** `history/expiry` has a second copy of the expired and skipped versions and of the blobs that a restore has skipped. It is written after the state whenever those
change, and repaired from memory. A rebuilt state takes them from it.

**Rejected, on paper.** Taking the oldest absent records as expired would hide their loss.

**Test.** `test_rebuilt_state_tells_expired_records_from_lost_ones` in `tests/storage/test_outdated_and_corrupt_indexes.py`, in which a lost record still fails the backup.

**Cost.** One more small file and two fsyncs in each pass that expires something. Not measured. If both files are corrupt, `backup` needs `--skip-damaged` as before.
