# `backup` counted directories instead of replicas

**Found by** a model that wrote none of the code, testing the operator's procedures. A machine's `replica-0` and its renamed predecessor passed as a
majority. So did a state root with two removed replicas, although the current ones were running with later versions. Both backups exited 0 without them.

**Cause.** No disk stated its replica's name, and the list of replicas came from the first directory.

**Fix.** `history/replicas` has `own_name`. A replica counts once, and only if the newest disks' list has it. If those lists differ, each must prove the source.
A disk of an earlier release counts under its directory's name.

**Test.** `test_each_current_replica_counts_once` in `tests/storage/test_stale_sources.py`.

**Cost.** An optional field, which release 0.5.0 ignores. Stopped disks of an earlier release must be in directories with their replicas' names, or need `--allow-stale`.
