# A stopped worker's objection to a marker blocked every window with that snapshot

**Found by** a model that wrote none of the code, testing the [check of markers](stale-majority-publishes-withdrawn-snapshot.md). One site's only worker lacked a marker, and was killed. Another site's
workers read its rows, but the retrains stayed delayed.

**Cause.** An objection stood until a worker of the same root answered.

**Fix.** It belongs to its worker, and ends when that one has left while another is connected. With no worker connected it stands, so a restart publishes nothing.

**Test.** `test_departed_site_does_not_block_its_snapshot` in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** If every objecting worker stops and the others abstain, the leader's view decides.
