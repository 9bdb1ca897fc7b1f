# `manifest --write` declares a snapshot complete that is still in staging

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** One of four files was in place and three were in `_temporary`. The command succeeded, and a waiting retrain published
8,000 of 32,000 rows with coverage 1.

**Cause.** A manifest declares completeness, but `build_manifest` took the files present for the whole snapshot without any check.

**Fix.** Without `_SUCCESS`, it refuses a staging entry in the snapshot, and files of its partition in a staging directory above its
`KEY=VALUE` directories, if the credentials may list those. It lists again at the end, and refuses if files were added or removed. That also applies
without `--write`, because a request can send the output. The leader still accepts a manifest beside a staging entry, which may be a late shard's copy.

**Tests.** The last two of `tests/readers/test_manifest.py`.

**Cost.** Two more listings of the snapshot, and one of each partitioned parent; not measured.
