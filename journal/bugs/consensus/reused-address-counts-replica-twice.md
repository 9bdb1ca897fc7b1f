# One replica counted twice in the archive's majority

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Two of five replicas were moved, one to the other's former address. With two followers paused, a version was published
on two disks, and was lost with them.

**Cause.** The leader sent the version to that address under both names, and an acknowledgement did not say who gave it.

**Fix.** Each archive request names its recipient in a header, and another replica answers 421. Keeping the known URLs distinct was
rejected, because a name and an IP address can reach the same process.

**Test.** `tests/nodes/coordinator/test_peer_recipient.py`.

**Cost.** One header. It is part of the replicas' protocol of 0.4.0.
