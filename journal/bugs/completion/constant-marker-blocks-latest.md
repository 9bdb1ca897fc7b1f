# A marker that never changes blocks `latest` (partly open)

Found by a model that wrote none of the code, testing the fix for [a late site's old files](recurring-name-takes-old-files-of-a-late-site.md), which caused it.

**Symptom.** A writer replaces its one file, and leaves an old `_SUCCESS` beside it. With `require_marker = false`, release 0.5.0 published it; now the retrain waits, and names the marker.

**Cause.** A marker that an earlier time has listed counted as an old file, even if no marker was required.

**Fix.** An optional marker is not compared if it was already older than all the files of the recorded cycle. That writer evidently does not rewrite it. So
`latest` continues after an upgrade from release 0.5.0, and any name after one `--allow-older`.

**What no fix can do.** If the recorded cycle's marker followed its files, the next cycle waits. A writer that rewrites its marker last gives the same listings while it
is half done, and `cluster up` turns `require_marker` off for both kinds. Comparing file counts was not built: that writer passes through the
earlier count whenever a cycle has more files. A name with a period and no recorded cycle also waits, if its marker is over 12 hours older than that.

**Test.** `test_optional_marker_that_predates_an_accepted_cycle_blocks_no_later_one`, and the expected failure of `test_unchanged_optional_marker_does_not_block_latest`, in
`tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** One optional field in each stored summary.
