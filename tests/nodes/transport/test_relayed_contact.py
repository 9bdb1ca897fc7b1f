"""What a replica infers about a worker from its relay's reports."""

import time
from types import SimpleNamespace

from detnewton.nodes.transport.frames import WorkerLiveness
from detnewton.nodes.transport.registry import Connection


def test_worker_that_its_relay_does_not_report_as_silent_stays_in_contact():
    channel = SimpleNamespace(contact_time=time.monotonic())
    route = Connection(channel, "relay", is_relay=True, is_subscribed=True)
    route.record_liveness(WorkerLiveness("resumed", is_silent=False))
    route.record_liveness(WorkerLiveness("paused", is_silent=True))
    retrain_end_time = time.monotonic()

    channel.contact_time = retrain_end_time + 1
    assert route.get_contact_time("resumed") <= retrain_end_time
    channel.contact_time = retrain_end_time + 5
    assert route.get_contact_time("resumed") > retrain_end_time
    assert route.get_contact_time("paused") <= retrain_end_time
