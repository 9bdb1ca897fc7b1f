# A worker kept a slow relay beside a healthy one

Found by a model that wrote none of the code, testing the fixes of timeouts. One of a site's two relays had 60 kB/s to the leader.
Release 0.5.0 published an id model after 7 s. With [the fix of slow uploads](slow-uploads-are-repeated-as-stalls.md), no round closed in 90 s.

**Cause.** Release 0.5.0 left such a relay only because it took the slow transfer for a stall. The fix removed that, and dropped every repeat
during a transfer. It assumed that all paths of a worker share the slow link.

**Fix.** A channel measures the rate of a transfer in either direction. Below 200 kB/s for 3 s, the link counts as slow for 5 minutes. A wait for
the receive budget does not count. A relay reports its own transfers with `UpstreamBusy`. A worker changes from a slow relay to its standby relay,
unless that one is slow or in a transfer too, and does not return while only the first is slow.

Allowing repeats again was rejected on paper: the first would follow only after 5 s for each MB, every round would wait for it, and slow downloads would stay.

**Result.** The same case publishes after 6 s, with one change of path.

**Test.** `tests/nodes/transport/test_slow_relay.py`.

**Cost.** One more message in protocol version 10, twice a second to a relay's standby workers during its transfers; not measured. If two relays share
a slow link and one is idle, the other's workers try it once in 5 minutes, and that round's answers cross the link up to twice. A worker does not leave
its site's only relay for the replicas because it is slow: if the site's link is the cause, the unsummed answers would multiply its load.
