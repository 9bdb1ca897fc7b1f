"""A relay whose state is behind its workers', or whose probe is lost."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.nodes.transport.frames import PathProbe
from detnewton.nodes.transport.hub import Hub
from detnewton.training.retrain.messages import RejectionReason, Submission
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_request
from tests.nodes.relay.site_setup import get_sums, start_site


@pytest.mark.parametrize("early_fields", [{"round_number": 2}, {"digest": "reopened"}])
async def test_answer_that_precedes_its_request_keeps_its_hessian(network, early_fields):
    replica, [worker] = await start_site(network, build_request(is_pooled=True), "a")
    request = build_request(is_pooled=True, **early_fields)
    worker.submit(np.full(6, 7.0), request.tag)
    worker.report_progress(read_byte_count=1)
    await wait_until_async(lambda: len(replica.messages) > 1)
    assert replica.get_messages(Submission) == []

    replica.hub.set_request(request)

    assert await wait_until_async(lambda: get_sums(replica)) == [("a", 7)]


async def test_answer_that_precedes_its_assignment_is_rejected_so_that_it_is_repeated(network):
    replica, [worker] = await start_site(network, request := build_request(is_pooled=True), "a")
    worker.submit(np.ones(6), replace(request.tag, retrain_id="other"))
    [rejection] = await wait_until_async(lambda: worker.rejections)
    assert rejection.reason is RejectionReason.NOT_LEADER and replica.get_messages(Submission) == []


async def test_request_reaches_a_new_worker_whose_probes_are_lost(network, monkeypatch):
    lost_probes, dispatch_message = [], Hub._dispatch_message

    def drop_first_probes(hub, connection, message):
        if message == PathProbe("w") and connection.is_relay and len(lost_probes) < 2:
            lost_probes.append(message)
        else:
            dispatch_message(hub, connection, message)

    monkeypatch.setattr(Hub, "_dispatch_message", drop_first_probes)
    replica, [first_worker] = await start_site(network, request := build_request(), "a")
    replica.hub.send_allocation(allocation := build_allocation("w", [1]))
    worker = network.start_scripted_worker("w", [], [first_worker.uplink.active_link.url])

    await worker.wait_for_request(request)
    assert worker.allocation == allocation and len(lost_probes) == 2
