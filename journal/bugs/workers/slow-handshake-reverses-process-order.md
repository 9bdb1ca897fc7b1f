# A worker with slow handshakes kept its name against a later process

**Suspected by** a model that read the [order by ages](clock-decides-which-process-keeps-name.md), and reproduced on real processes with correct clocks. Two processes of a designated worker started 4 s
apart, and a proxy delayed each of the earlier one's connections by 7 s. The earlier disk's rows were published. One delayed connection, or a paused replica, did
no harm: the standby connection states the age again, and the hub keeps the earliest start.

**Cause.** A worker measured its age before the name lookup and the TCP and TLS handshakes, so the hub placed its start that much later.

**Fix.** The request states the age at which it is written to the open connection.

**Limit.** The order is still reversed if every such request is in transit for longer than the time between the starts. A hub cannot tell that from a later start with a wrong clock:
both requests state a small age and an early wall-clock time, and arrive at the same moment. Deciding by that time is [the earlier bug](clock-decides-which-process-keeps-name.md).
A further exchange in the handshake, which was not tried, would bound the delay. Only wall clocks could order two starts within that bound.

**Test.** `test_stated_age_includes_a_slow_connection_setup` in `tests/nodes/transport/test_names.py`. `test_earlier_process_with_a_delayed_request_does_not_take_the_name` is an expected failure.

**Cost.** None in the protocol. The time is not measured.
