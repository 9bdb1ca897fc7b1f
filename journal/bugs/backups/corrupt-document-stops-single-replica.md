# One corrupt document stopped a single replica (partly open)

Found by a review, and reproduced by a model that wrote none of the code, testing membership.

**Symptom.** After one flipped bit in the stopped replica's control state, it answered 503 for intact versions. Its rebuild dropped the queue, the schedules and the verdicts.

**Cause.** Documents are repaired from peers, or from the memory of a running process. A single replica that starts has neither.

**Fix.** A replica without peers keeps a second copy of the current root and documents in `history/spare`, and repairs from it. Both copies are synced before the commit.

A commit leaves 8 MiB of the disk free, and its second copy may use that reserve. If the write still fails, the commit proceeds, because it may be the one that frees
the disk. The replica then deletes the outdated copies, and repeats the write every second once it would leave the reserve free. It used to repeat it only after a further commit or a restart.
Copies are named by their digests, so an outdated one never repairs a newer document.

On a tmpfs with 100 kB more than a commit needs, space was freed after the commit, and then the first copy was corrupted:

| Changed document | Second copy at the commit | Starts, without the repetition | With it |
|---|---|---|---|
| 10 kB, 1 MB, 6 MB | Yes | Yes | Yes |
| 12 MB | No | No | Yes |

**Open.** The second copy is absent for as long as the disk has no room for it: after a change of over 8 MiB, with a lower `min_free_bytes`, or if another
program fills the disk between the two writes. A corruption in that time still needs `backup --skip-damaged`. Only a refusal of the commit could prevent that, and it would block `prune`.

**Failed attempt.** The second copy was first written after the commit, without a sync. A power loss and a corrupt first copy together then still needed a rebuild.

**Rejected, on paper.** Falling back to the previous root would undo an acknowledged write. Serving versions without the control state would still lose the queue.

**Test.** `tests/storage/test_spare_documents.py`. The second case of `test_outdated_second_copy_is_never_served` is an expected failure.

**Cost.** A single replica writes and syncs each changed document twice; not measured by itself. It also lists `history/spare` every second.
