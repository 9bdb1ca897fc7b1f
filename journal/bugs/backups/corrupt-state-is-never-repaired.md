# A running replica never repaired its `state` file

Suspected by a model that wrote none of the code, reviewing the archive. It is reproduced in a test, not on separate processes.

## Cause

The scrub covered entries and blobs. A corrupt `history/state` failed every audit and backup until the next version replaced it.

## Fix

Each maintenance pass reads `state` and `schedules`, and rewrites them from memory if one is corrupt.

## Test

`test_running_replica_rewrites_its_corrupt_metadata` in `tests/storage/test_repair.py`.

## Cost

Two small reads every 30 s.
