# `grow_and_replace_replica` failed on a loaded machine

A model found it, running the membership tests under CPU load, in 2 of 3 runs. `replica apply` waited for the first added replica until its timeout.

**Cause.** The scenario started three empty replicas whose configuration named only each other, and omitted the manual's `replica replace`, which records their predecessors.
They were therefore a new deployment. Their log showed that they began to form an etcd cluster 1.4 s after their start, before the command had reached them, and two were then refused as disks of another cluster.

**Fix.** The scenario issues their certificates as `replace_every_replica` does, and runs the command only once they wait for the history. Its assertions, limits and workload are unchanged.

**Test.** The scenario itself, in `tests/faults/test_membership.py`.

**Cost.** Three more commands in that test.
