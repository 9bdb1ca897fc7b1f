# Replacing every replica started an empty history

A model that wrote none of the code found it, following the manual with three new replica names. The new replicas became ready at once and answered 404
for the published model, `replica apply` exited 0, and the next publication reused a version number.

**Cause.** Replicas started a new cluster whenever every *configured* disk was empty. Neither empty disks nor a configuration
can show that the deployment is new.

**Fix.** `replica replace`, which every added replica needs, writes `predecessors.json` beside the certificate: the replicas that had credentials
by then. Empty disks start a history only if the configuration includes all of those. Otherwise the replica waits and names them. The leader
sends its set of replicas with its request to a replica that it is about to add, so that one finds the history although its
configuration names no current replica, and the change completes.

**Rejected, on paper.** A list of the first replicas, written by `init`, is absent from every existing deployment, so it would either refuse those or protect none.
Requiring only one original name among the empty disks fails if that replica loses its disk during the change.

**Test.** `replace_every_replica` in `tests/faults/test_membership.py`.

**Cost.** A deployment that has ever removed a replica cannot start again from empty disks with the same credentials: it needs `init`, a restore or
`--force-recovery`. A certificate that release 0.5.0 issued has no such file, and must be issued again for this protection.
