"""Uploads that take longer than the stall timeout, and uploads whose connections fail."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from detnewton.nodes.transport import channel, puller, transfers
from detnewton.training.retrain.messages import Acknowledgement, Rejection, RejectionReason, Submission
from detnewton.training.scheduler.messages import Inventory, WorkerProgress
from detnewton.transfer.payloads import CHUNK_BYTES
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.transport.upload_paths import build_hessian

TOPOLOGIES = ["direct", "behind_relay", "before_relay"]


async def start_upload_path(network, topology, bytes_per_second, dimension):
    """Return the replica, the worker, and the proxy of the one throttled link. The worker has the request."""
    replica = await network.start_replica()
    target_url = network.start_relay("relay", [replica.url])[0] if topology == "before_relay" else replica.url
    proxy = await network.enter_async_context(TcpProxy(target_url, bytes_per_second))
    if topology == "direct":
        worker = network.start_scripted_worker("w", [proxy.url])
    else:
        relay_url = proxy.url if topology == "before_relay" else network.start_relay("relay", [proxy.url])[0]
        worker = network.start_scripted_worker("w", [], [relay_url])
    await wait_until_async(lambda: len(worker.uplink.links) == 2 and proxy.count_connections() >= 2)
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: replica.get_messages(Inventory))
    replica.hub.send_allocation(build_allocation("w", [0]))
    replica.hub.set_request(request := build_request(dimension=dimension, is_pooled=True))
    await worker.wait_for_request(request)
    return replica, worker, proxy


def count_sent_bytes(worker):
    return sum(link.channel.sent_byte_count for link in worker.uplink.links)


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("seed", range(3))
async def test_slow_upload_crosses_once_and_is_in_transit_until_its_reply(network, monkeypatch, topology, seed):
    generator = random.Random(seed)
    monkeypatch.setattr(transfers, "STANDING_CREDIT_BYTES", seed % 2 << 20)
    dimension = generator.randint(200, 320)
    hessian = build_hessian(dimension)
    replica, worker, _ = await start_upload_path(network, topology, hessian.nbytes / generator.uniform(3, 4), dimension)
    statuses, assignment_count = [], len(worker.assignments)
    replica.hub.on_transfer_status = statuses.append

    worker.submit(hessian)
    for _ in range(2):
        await asyncio.sleep(1.2)
        worker.submit(hessian, is_repeat=True)
    await wait_until_async(lambda: replica.get_messages(Submission))

    assert len(worker.assignments) == assignment_count
    assert [part.splits for status in statuses for part in status.announced] == [[0]]
    assert len(statuses) >= 4 and all(status.in_transit == [("w", 1)] for status in statuses)
    replica.hub.send_acknowledgement(Acknowledgement(worker="w", tag=worker.request.tag, part_number=1))
    await wait_until_async(lambda: worker.acknowledgements and not statuses[-1].in_transit)
    assert len(replica.get_messages(Submission)) == 1 and not worker.uplink.outbox.list_parts(worker.request.tag)
    assert max(count_sent_bytes(worker), replica.hub.get_byte_counts()[1]) < 1.2 * hessian.nbytes


@pytest.mark.parametrize("topology", TOPOLOGIES)
async def test_report_does_not_wait_for_an_upload(network, topology):
    replica, worker, _ = await start_upload_path(network, topology, 45_000, 2000)
    statuses = []
    replica.hub.on_transfer_status = statuses.append
    worker.submit(build_hessian(2000))  # It takes minutes.
    await wait_until_async(lambda: len(statuses) > 5)

    worker.report_progress()

    await wait_until_async(lambda: replica.get_messages(WorkerProgress))
    assert not replica.get_messages(Submission)


@pytest.mark.parametrize("dimension", [170, 1100], ids=["single_frame", "payload"])
async def test_frame_that_takes_longer_than_the_stall_timeout_changes_no_path(network, dimension):
    _, worker, _ = await start_upload_path(network, "direct", 45_000, dimension)
    worker.submit(build_hessian(dimension))
    await asyncio.sleep(3)
    assert len(worker.assignments) == 1


async def test_first_record_of_a_long_frame_gets_a_receipt_without_a_timer(network, monkeypatch):
    monkeypatch.setattr(channel.MessageChannel, "_check_liveness", lambda _self: None)
    _, worker, _ = await start_upload_path(network, "direct", 45_000, 170)
    await asyncio.sleep(1)  # The receipt timers of the setup end.
    monkeypatch.setattr(channel, "_RECEIPT_INTERVAL_SECONDS", 3600)
    receipts = []
    monkeypatch.setattr(worker.uplink.active_link.channel, "_record_contact", lambda: receipts.append(None))

    worker.submit(build_hessian(170))

    await wait_until_async(lambda: receipts)


@pytest.mark.parametrize("fault", ["stall_newest_connection", "cut_newest_connection", "stall_oldest_connection"])
async def test_upload_resumes_after_the_failure_of_a_connection(network, fault):
    replica, worker, proxy = await start_upload_path(network, "direct", 200_000, 500)
    hessian = build_hessian(500)
    worker.submit(hessian)
    await wait_until_async(lambda: replica.hub.get_byte_counts()[1] > 2 * CHUNK_BYTES)

    getattr(proxy, fault)()

    [submission] = await wait_until_async(lambda: replica.get_messages(Submission))
    assert submission.hessian.tolist() == hessian.tolist()
    assert replica.hub.get_byte_counts()[1] < 1.2 * hessian.nbytes


async def test_idle_connection_that_has_stalled_takes_no_chunk_of_its_successor(network):
    replica, worker, proxy = await start_upload_path(network, "direct", None, 200)
    worker.submit(build_hessian(200))  # It is one chunk.
    await wait_until_async(lambda: replica.get_messages(Submission))
    proxy.stall_newest_connection()
    replica.hub.set_request(request := build_request(2, dimension=200, is_pooled=True))
    await worker.wait_for_request(request)

    worker.submit(build_hessian(200))

    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2, timeout_seconds=30)


@pytest.mark.parametrize("cause", ["new_request", "end_of_retrain", "rejection"])
async def test_abandoned_upload_is_cancelled_at_both_ends(network, cause):
    replica, worker, _ = await start_upload_path(network, "direct", 200_000, 3000)
    tag, receiver = worker.request.tag, replica.hub._puller.receiver
    worker.submit(build_hessian(3000))
    await wait_until_async(lambda: replica.hub.get_byte_counts()[1] > CHUNK_BYTES)

    if cause == "new_request":
        replica.hub.set_request(build_request(2))
    elif cause == "end_of_retrain":
        replica.hub.set_assignment(None)
    else:
        replica.hub.send_rejection(Rejection(reason=RejectionReason.ROUND_CLOSED, worker="w", tag=tag, part_number=1))

    assert receiver.reserved_byte_count == 0
    await wait_until_async(lambda: not worker.uplink.outbox.list_parts(tag))
    assert not replica.get_messages(Submission)


async def test_late_offer_is_rejected_and_counted_without_a_transfer(network):
    replica, worker, _ = await start_upload_path(network, "direct", None, 2000)
    tag = worker.request.tag
    replica.hub.answers.set_round("", replace(tag, round_number=2))  # The next request has yet to reach the worker.

    worker.submit(build_hessian(2000))

    [rejection] = await wait_until_async(lambda: worker.rejections)
    assert (rejection.reason, rejection.tag, rejection.part_number) == (RejectionReason.WRONG_ROUND, tag, 1)
    assert replica.hub.refusal_counts == {RejectionReason.WRONG_ROUND: 1}
    assert count_sent_bytes(worker) < CHUNK_BYTES and not worker.uplink.outbox.list_parts(tag)


async def start_full_hub(network, monkeypatch, second_site, has_relay=False):
    """Return a replica whose budget is filled by the unanswered Hessian of one worker, and a second worker."""
    monkeypatch.setattr(puller, "MAX_RECEIVING_BYTES", build_hessian(1100).nbytes)
    monkeypatch.setattr(transfers, "STANDING_CREDIT_BYTES", 0)
    replica = await network.start_replica()
    first = network.start_scripted_worker("first", [replica.url], site="far")
    urls = ([], [network.start_relay("relay", [replica.url])[0]]) if has_relay else ([replica.url], [])
    second = network.start_scripted_worker("second", *urls, site=second_site)
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(build_request(dimension=1100, is_pooled=True))
    await wait_until_async(lambda: first.request and second.request)
    first.submit(build_hessian(1100))
    await wait_until_async(lambda: replica.get_messages(Submission))
    return replica, second


@pytest.mark.parametrize("has_relay", [False, True])
async def test_answer_waits_for_the_budget_and_is_in_transit_meanwhile(network, monkeypatch, has_relay):
    replica, worker = await start_full_hub(network, monkeypatch, "far", has_relay)
    statuses, tag = [], worker.request.tag
    replica.hub.on_transfer_status = statuses.append

    worker.submit(build_hessian(1100))

    await wait_until_async(lambda: sum(("second", 0) in status.in_transit for status in statuses) > 25)
    assert ("second", 0) in statuses[-1].in_transit and len(replica.get_messages(Submission)) == 1
    replica.hub.send_acknowledgement(Acknowledgement(worker="first", tag=tag, part_number=0))
    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2)
    assert not any(link.is_slow for link in worker.uplink.links)


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize(("site", "dimension"), [("near", 1100), ("far", 250)], ids=["other_site", "shorter_message"])
async def test_full_budget_blocks_no_other_kind_of_answer(network, monkeypatch, site, dimension, has_relay):
    replica, worker = await start_full_hub(network, monkeypatch, site, has_relay)
    replica.hub.set_assignment(replace(build_assignment(), retrain_id="other", slot="other"))
    request = build_request(dimension=dimension, is_pooled=True)
    replica.hub.set_request(request := replace(request, tag=replace(request.tag, retrain_id="other"), slot="other"))
    await worker.wait_for_request(request)

    worker.submit(build_hessian(dimension))

    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2)
