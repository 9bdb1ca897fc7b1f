# Suspected faults of the archive, tried on processes

A model that wrote none of the code suspected these in a review of release 0.3.0. Each was tried once on the unchanged programs, with TLS and, for
three replicas, etcd. Full disks were tmpfs mounts.

| Suspicion | Trial | Result |
|---|---|---|
| A lack of descriptors counts as corruption | One replica's limit was 3 for 5 s during a retrain | A read answered 503. The retrain then passed the gate, and the audit passed |
| The estimate of the minimum version omits earlier restores | One backup of two models was restored twice, by the manual's present rule | Versions 51 and 52, then 53 and 54 |
| A record that every replica refuses ends every term | 5.4 MB, with room for 1.3 MB on each of three disks | Confirmed, and [fixed](oversized-record-keeps-all-replicas-unready.md) |
| A record above 8 GiB ends every term | Not tried on processes, for lack of disk space | A test with a lower limit shows that it [fails only its retrain](../backups/resumed-retrain-depends-on-expired-blob.md) |
| A restore into one live replica stops all | Minimum version 56, while the others continued | The others stayed ready and published. The restored one said to empty its directory, and then rejoined |
| Nothing repairs a corrupt `state` | `state` and `replicas` were overwritten on a running replica | Both were rewritten, and the audit passed |
| A single replica with a full disk is ready | An idle replica's disk was filled | Confirmed, and [fixed](full-disk-is-ready-until-write-fails.md). Reads and `backup` work meanwhile |
| A background task that always fails is only logged | A directory under a blob's name failed every garbage collection | The replica was unready when asked, `status` named it and the error, and the others published |

The last trial covers a task that fails on the disk. No input was found that makes a task raise another exception in every run. Such a defect would
still be only logged, [by choice](../../decisions/background-tasks.md).
