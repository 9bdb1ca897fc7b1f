# A late file with a null was refused

It was a known limit, which a model that wrote none of the code reproduced. With `missing = "indicator"`, a file that missed
the profile round and had a column's only nulls was invalid, even if the coverage needed it.

**Cause.** The encoding was chosen once, without that file.

**Fix.** The leader remembers the files that were not profiled. When a round counts or refuses one, the profile round is
repeated for the unprofiled splits, and waits for that file. Training starts again only if the encoding changes. A file
causes at most three repetitions. A new leader treats every split that no round has counted as late.

The round number can thus fall within a retrain. A worker that changes its link now keeps a request with a lower number if a
newer allocation came with it.

**Tests.** `test_late_file_gets_its_missing_indicator` in `tests/training/test_bad_files.py`, and
`tests/nodes/transport/test_link_change.py`.

**Cost.** A late file reopens the round, and a changed encoding loads all rows again. A failover before every split was
counted may repeat the whole profile round. Not measured. The reproduction publishes after 12 s.
