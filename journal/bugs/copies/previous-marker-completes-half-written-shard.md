# Without a root, the previous cycle's marker completed a half-written shard

Found by a model that wrote none of the code, testing recurring names.

**Symptom.** The writer replaced the files of `latest` and left `_SUCCESS` in place. The first of four new files was published with coverage 1.

**Cause.** A worker reported only whether a marker exists.

**Fix.** A designated worker reports the marker's identity, which is registered with the keys of the cycle's files. A shard that has another cycle's marker has not arrived, as on a root.

**Tests.** `test_marker_of_the_previous_cycle_does_not_complete_a_half_written_shard` in `tests/training/test_shard_disks.py`, and the last test of
`tests/nodes/coordinator/test_registered_windows.py`.

**Cost.** One more `stat` for each listing. A writer must rewrite its marker in each cycle, and workers of release 0.5.0 report none.
