# `manifest` lists a schedule's marker as a shard

**Found by** a model that wrote none of the code, testing connectors. With the non-empty marker `done.txt`, `manifest --write` stored a shard `done`,
and the published model stated it as missing. The other rows were all trained on.

**Cause.** The command reads no configuration, so it takes the file for a CSV file.

**Considered, not built.** The leader could omit that entry, but the stored manifest is part of the retrain id. An option that names the marker would not fix the default.

**Test.** `test_manifest_omits_a_marker_with_content` in `tests/readers/test_known_issues.py` is an expected failure.

**Closed** by [shard registrations](../../decisions/shard-registrations.md): the leader, which knows the markers, ignores that entry.
