# The audit ignored the index of republished versions

Found by a model that wrote none of the code, testing the audit. A flipped bit in `outcomes/republished-N` passed the audit.

## Cause

The audit checked only the files of that directory that index outcomes.

## Fix

For each republishing entry, the audit requires a valid file that names that version or an earlier one.

## Test

`test_damaged_republication_index_fails` in `tests/storage/test_audit.py`.

## Cost

One small read for each such entry.
