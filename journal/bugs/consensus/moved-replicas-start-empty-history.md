# Moved replicas started an empty history

A model that wrote none of the code found it, moving a single replica as `replica replace --address` instructed. The replica was ready, answered 404
for the published model, and gave the next hour the same version number. Three replicas that were all moved did the same.

**Cause.** An empty disk under a known name counted as that replica's only disk. A single replica skipped the check of its predecessors altogether.

**Fix.** Empty disks start a history only if a majority is on its first machine. A `[[moves]]` table shows a former machine, and so does
`replaced.json`, which `replica replace` writes among the credentials of a name that already had some, because a new machine can keep its address.
The file lists every replica that was replaced until then, so the last one knows the majority, and one refusal prevents a new cluster. A single replica exits before it creates
a file, so that `restore` still accepts its directory. The command now names the data directory to copy.

**Rejected, on paper.** A refusal after any move would also stop a new deployment of three in which one address was corrected.

**Test.** `tests/nodes/coordinator/test_empty_start.py`.

**Cost.** A new deployment whose single replica, or majority, was replaced before its first start needs `init` again or `--force-recovery`. If the same address,
configuration and credentials are copied to an empty machine, every input equals that of a first start, so that still begins an empty history.
`test_single_replica_starts_no_empty_history_after_its_disk_is_lost` is an expected failure.

**Since replaced.** [Only a command creates a history](../../decisions/explicit-bootstrap.md), so this inference and its tests are deleted.
