# A test deployment could take a port that another test had reserved

A model found it by reading the tests' uses of ports, after a replica of a consensus test had failed with "address already in use" on its reserved port.
That run shared its machine with other programs, so it is not known whether this bug caused that failure.

**Cause.** `init` gives a replica's etcd member the port after the replica's own. `reserve_port_pair` took that second port with `reserve_port`, which is meant for a cluster's earlier ports
and fails only if a socket listens there. It therefore accepted the port of another test's node that had not started yet, or had been killed. The later of the two nodes then failed to listen.

**Fix.** The second port is bound exclusively, as the first one is.

**Test.** `test_port_pair_excludes_a_port_that_another_cluster_has_reserved` in `tests/cluster/test_ports.py`.

**Cost.** None in the product.
