# Two old disks formed a quorum after a growth from three replicas to five

The membership model predicted it, and a model that wrote none of the code reproduced it. Two disks from a time at which the third replica was evicted
returned after the growth, on machines that still had the configuration of three. They served version 9, although 11 had been saved.

**Cause.** The [precaution](../../decisions/replica-set-changes.md#what-the-model-found) against this needs the new configuration on every replica's
machine, and nothing checked that.

**First fix.** Before the set grows, the leader asks every replica to read its configuration file again, and waits until each names the added replica. No restart is needed.
An old data directory on any machine then starts with a configuration that makes it wait.

**Failed attempt.** The first version also demanded the configuration when a lost replica of three is replaced. Two old disks are no minority of three, so that refused a safe change.

**Test.** `grow_with_outdated_configuration` in `tests/faults/test_membership.py`.

**Why that was not enough.** The original reproduction still failed, because it starts the two replicas with a saved copy of the former configuration, as a rollback or two machine
images would. Their disks, configuration and credentials then equal those of a healthy cluster of three that restarts while its evicted replica is dead. Nothing on a disk can separate the two.

**Second fix.** A bare majority restarts without an evicted replica only if one of its machines shows that no growth has happened. A process that has had a quorum knows that. It also
writes the membership's generation to `/dev/shm` before it stores that generation, so a restarted process knows it until the machine reboots. An old disk has a lower generation than
that record, and a restored image has no record.

| Alternative, on paper | Why not |
|---|---|
| The inode and change time of a file | A directory that is moved back, or a volume's snapshot, keeps both |
| A lease, with a growth that waits for its end | A lease that outlasts a reboot delays growths by as long, and depends on the clocks |

**Test.** `tests/storage/consensus/test_old_machine_images.py`. Its expected failures show the limit and the cost below.

**Limit.** If both replicas moved to other machines, the former machines keep their records until they reboot. Only the first fix protects against starting both again.
The former machines hold the same bytes, in memory and on disk, as those of a pair that stopped beside a dead replica and restarts. The cluster cannot refuse the growth instead,
because a move to the same address leaves no trace in it. So every fix must refuse that restart too.

**Failed attempt.** Without the record, only a process that has kept running shows that there was no growth. The former machines then wait, but so does every bare majority
that restarts together: six tests of such restarts failed, and the reproduction of [a restart with a new configuration](new-configuration-hides-eviction.md) answered 503 again.
That ordinary outage invites a forced recovery, which can lose versions, so the attempt was undone.

**Cost.** If one replica of three is dead and both other machines reboot, or their pods are replaced, before either has had a quorum again, they wait for the third or for a forced
recovery. Release 0.5.0 resumed. It writes no record, so the same holds if both are stopped for the upgrade together, as an independent test found. A growth needs every replica upgraded, since 0.5.0 cannot show its configuration.
