"""What a hub delivers, and to whom."""

import msgspec
import numpy as np

from detnewton.formats.codec import compute_digest
from detnewton.formats.settings import DataSettings
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.references import MAX_REFERENCE_COUNT
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.optimizer.task import count_hessian_values
from detnewton.training.retrain.messages import Rejection, RejectionReason, Submission, WorkerIdentity
from detnewton.training.scheduler.messages import Inventory, WorkerProgress
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy

BLOB_BYTES = 300_000


async def test_late_connection_receives_the_current_state(network):
    replica = await network.start_replica()
    preload = Preload(["hour-1"], DataSettings())
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(build_request(1))
    replica.hub.set_request(request := build_request(2))
    replica.hub.set_preload(preload)
    worker = network.start_scripted_worker("w", [replica.url], shard="s")

    await worker.wait_for_request(request)
    assert await wait_until_async(lambda: worker.preload) == preload
    assert worker.assignments == [build_assignment()]
    assert replica.hub.get_workers() == [ConnectedWorker(WorkerIdentity("w", "site", "s"), None)]

    replica.hub.set_request(None)
    await wait_until_async(lambda: worker.request is None)
    replica.hub.set_assignment(None)
    await wait_until_async(lambda: worker.assignment is None)
    await worker.stop()
    await wait_until_async(lambda: replica.events == [("connect", "w"), ("disconnect", "w")])


async def test_chunked_submission_arrives_intact_and_its_rejection_returns(network):
    replica = await network.start_replica()
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request(dimension=1001, is_pooled=True))
    worker = network.start_scripted_worker("w", [replica.url])
    await worker.wait_for_request(request)
    await wait_until_async(lambda: replica.messages)
    rejection = Rejection(reason=RejectionReason.ROUND_CLOSED, worker="w", tag=request.tag)
    replica.handle = lambda message: [rejection]
    hessian = np.random.default_rng(0).standard_normal(count_hessian_values(1001))

    worker.submit(hessian)

    assert await wait_until_async(lambda: worker.rejections) == [rejection]
    np.testing.assert_array_equal(replica.get_messages(Submission)[0].hessian, hessian)


async def test_reference_is_sent_once_across_rounds_reconnections_and_leaders(network):
    first, second = await network.start_replica(), await network.start_replica()
    worker = network.start_scripted_worker("w", [first.url, second.url])
    await wait_until_async(lambda: first.events and second.events)
    blob = b"r" * BLOB_BYTES
    first.hub.set_assignment(build_assignment())
    for round_number in (1, 2, 3):
        first.hub.set_request(request := build_request(round_number, reference_blob=blob), blob)
        await worker.wait_for_request(request)
        assert worker.reference_blob == blob
        if round_number == 2:
            first.hub.close_connections()
    second.hub.set_assignment(build_assignment(epoch=2))
    await wait_until_async(lambda: second.get_messages(Inventory))
    second.hub.set_request(request := build_request(4, epoch=2, reference_blob=blob), blob)
    await worker.wait_for_request(request)

    assert worker.reference_blob == blob
    assert (first.hub.get_byte_counts()[0] + second.hub.get_byte_counts()[0]) // BLOB_BYTES == 1


async def test_reference_replaced_by_a_stale_leader_is_requested_again(network):
    current, stale = await network.start_replica(), await network.start_replica()
    worker = network.start_scripted_worker("w", [current.url, stale.url])
    current.hub.set_assignment(build_assignment(epoch=2))
    current.hub.set_request(request := build_request(epoch=2, reference_blob=b"current"), b"current")
    await worker.wait_for_request(request)
    stale.hub.set_assignment(build_assignment(epoch=1))
    current.hub.set_request(None)
    await wait_until_async(lambda: worker.request is None)
    for index in range(MAX_REFERENCE_COUNT):
        stale.hub.set_reference(compute_digest(bytes(index)), bytes(index))
    await wait_until_async(lambda: request.reference_digest not in worker.uplink.references)

    current.hub.set_request(request := build_request(2, epoch=2, reference_blob=b"current"), b"current")

    await worker.wait_for_request(request)
    assert worker.reference_blob == b"current"


async def test_stalled_worker_blocks_no_other_and_skips_superseded_requests(network):
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url))
    stalled, healthy = (
        network.start_scripted_worker("a", [proxy.url]),
        network.start_scripted_worker("b", [replica.url]),
    )
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: len(replica.messages) == 2)
    proxy.stall_traffic()
    task, round_count = bytes(1 << 20), 60
    for round_number in range(round_count):
        replica.hub.set_request(request := msgspec.structs.replace(build_request(round_number), task=task))
        await healthy.wait_for_request(request)
    proxy.restore_traffic()

    await stalled.wait_for_request(request)
    assert replica.hub.get_byte_counts()[0] < 1.5 * round_count * len(task)


async def test_stale_epoch_does_not_replace_a_newer_leader(network):
    current, stale = await network.start_replica(), await network.start_replica()
    worker = network.start_scripted_worker("w", [stale.url, current.url], stale_epoch_timeout_seconds=3600)
    current.hub.set_assignment(build_assignment(epoch=5))
    await wait_until_async(lambda: worker.assignment)
    stale.hub.set_assignment(build_assignment(epoch=4))
    stale.hub.set_request(build_request(epoch=4))
    await wait_until_async(lambda: any(item.request for link in worker.uplink.links for item in link.slots.values()))
    await current.stop()

    await wait_until_async(lambda: worker.assignment is None)
    assert worker.assignments == [build_assignment(epoch=5), None]
    assert stale.messages == []


async def test_rebuilt_cluster_with_a_lower_epoch_is_followed(network):
    replica = await network.start_replica()
    worker = network.start_scripted_worker("w", [replica.url], stale_epoch_timeout_seconds=0.2)
    replica.hub.set_assignment(build_assignment(epoch=5))
    await wait_until_async(lambda: worker.assignment)

    replica.hub.set_assignment(build_assignment(epoch=1))
    replica.hub.set_request(request := build_request(epoch=1))

    await worker.wait_for_request(request)


async def test_overlapping_connections_of_one_worker_cause_no_disconnection(network):
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url))
    worker = network.start_scripted_worker("w", [replica.url, proxy.url])
    await wait_until_async(lambda: worker.opened_link_count == 2)
    proxy.cut_connections()
    await wait_until_async(lambda: len(worker.uplink.links) == 1)
    replica.hub.set_assignment(build_assignment())

    await wait_until_async(lambda: replica.messages)
    assert replica.events == [("connect", "w")]


async def test_newest_allocation_reaches_only_its_worker_until_the_next_assignment(network):
    replica = await network.start_replica()
    replica.hub.set_assignment(build_assignment())
    replica.hub.send_allocation(build_allocation("pool:a", [0]))
    replica.hub.send_allocation(allocation := build_allocation("pool:a", [1], number=2))
    replica.hub.set_request(request := build_request())
    owner, other = (network.start_scripted_worker(name, [replica.url]) for name in ("pool:a", "pool:b"))
    for worker in (owner, other):
        await worker.wait_for_request(request)
    assert (owner.allocation, other.allocation) == (allocation, None)

    replica.hub.set_assignment(build_assignment(epoch=2))
    replica.hub.set_request(request := build_request(epoch=2))
    replica.hub.close_connections()
    await wait_until_async(lambda: owner.opened_link_count == 2)
    await owner.wait_for_request(request)
    assert owner.allocation is None


async def test_progress_reports_arrive_in_order_and_before_the_submission(network):
    replica = await network.start_replica()
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(request := build_request())
    worker = network.start_scripted_worker("w", [replica.url])
    await worker.wait_for_request(request)

    for byte_count in range(300):
        worker.report_progress(read_byte_count=byte_count)
    worker.submit()

    await wait_until_async(lambda: replica.get_messages(Submission))
    assert [report.read_byte_count for report in replica.get_messages(WorkerProgress)] == list(range(300))
    assert isinstance(replica.messages[-1], Submission)
