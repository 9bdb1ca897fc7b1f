"""A real relay between real connections, with and without faults."""

import asyncio
import gc

import numpy as np
import pytest

from detnewton.formats.settings import Curvature
from detnewton.optimizer.task import count_hessian_values
from detnewton.training.retrain.messages import Rejection, RejectionReason, Submission
from detnewton.training.retrain.replay import verify_record
from detnewton.training.scheduler.messages import WorkerProgress
from testing.reference import compute_model_gap
from testing.shards import write_shards
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment, build_inventory, build_request
from tests.network_faults.leader import InMemoryLeader
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.relay.site_setup import get_sums, start_site


async def test_pooled_round_moves_one_reference_and_one_hessian_between_sites(network):
    blob = bytes(500_000)
    replica, workers = await start_site(network, build_request(is_pooled=True, reference_blob=blob), "abc", blob)
    for index, worker in enumerate(workers):
        assert worker.reference_blob == blob
        worker.submit(np.full(6, 10.0**index, np.float32))

    assert await wait_until_async(lambda: get_sums(replica)) == [("abc", 111)]
    assert replica.hub.get_byte_counts()[0] // len(blob) == 1


@pytest.mark.parametrize("hessian", [None, np.ones(6)])
async def test_straggler_does_not_hold_the_other_replies(network, hessian):
    replica, (fast, straggler) = await start_site(network, build_request(is_pooled=hessian is not None), "ab")
    fast.submit(hessian)
    await wait_until_async(lambda: replica.get_messages(Submission))
    straggler.submit(hessian)
    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2)


@pytest.mark.parametrize("dimension", [3, 600], ids=["retained", "pulled_again"])
async def test_overlapping_sum_is_formed_again_without_the_rejected_worker(network, monkeypatch, dimension):
    for name in ("_MIN_QUIET_SECONDS", "_MAX_QUIET_SECONDS", "_MIN_DELAY_SECONDS"):
        monkeypatch.setattr(f"detnewton.nodes.relay.aggregation.{name}", 3600)  # Only a complete sum is sent.
    replica, workers = await start_site(network, build_request(dimension=dimension, is_pooled=True))

    def reject_sums_with_b(submission):
        reasons = {"a": "overlapping_sum", "b": "duplicate_shard", "c": "overlapping_sum"}
        names = [entry.worker for entry in submission.contributions]
        return [
            Rejection(reason=RejectionReason(reasons[name]), worker=name, tag=submission.tag, part_number=1)
            for name in names
            if "b" in names
        ]

    replica.handle = reject_sums_with_b
    for index, worker in enumerate(workers):
        worker.submit(np.full(count_hessian_values(dimension), 10.0**index))

    await wait_until_async(lambda: len(get_sums(replica)) == 2 and workers[1].rejections)
    assert get_sums(replica) == [("abc", 111), ("ac", 101)]
    assert [[entry.reason for entry in worker.rejections] for worker in workers] == [[], ["duplicate_shard"], []]


async def test_non_finite_and_late_hessians_do_not_enter_the_sum(network):
    replica, (valid, non_finite, late) = await start_site(network, build_request(2, is_pooled=True))
    late.submit(np.ones(6), tag=build_request(1).tag)
    non_finite.submit(np.full(6, np.nan))
    valid.submit(np.full(6, 7.0))

    await wait_until_async(lambda: len(replica.get_messages(Submission)) == 2 and non_finite.rejections)
    submissions = {submission.tag.round_number: submission for submission in replica.get_messages(Submission)}
    assert submissions[1].hessian is None and submissions[2].hessian.tolist() == [7.0] * 6
    assert non_finite.rejections[0].reason is RejectionReason.NON_FINITE


async def test_connections_are_reported_to_every_replica_also_after_it_reconnects(network):
    replicas = [await network.start_replica() for _ in range(3)]
    relay_url, _ = network.start_relay("relay", [replica.url for replica in replicas])
    workers = [network.start_scripted_worker(name, [], [relay_url]) for name in "ab"]
    await wait_until_async(lambda: all(replica.get_routes() == {"a": "relay", "b": "relay"} for replica in replicas))

    replicas[0].hub.close_connections()
    await workers[0].stop()

    await wait_until_async(lambda: all(replica.get_routes() == {"b": "relay"} for replica in replicas))


async def test_worker_falls_back_to_another_relay_then_to_direct_and_returns(network, caplog):
    replica = await network.start_replica()
    first_url, stop_first = network.start_relay("first", [replica.url])
    second_url, _ = network.start_relay("second", [replica.url])
    proxy = await network.enter_async_context(TcpProxy(second_url))
    proxy.cut_connections()
    replica.hub.set_assignment(build_assignment())
    worker = network.start_scripted_worker("w", [replica.url], [first_url, proxy.url])
    await wait_until_async(lambda: replica.get_routes() == {"w": "first"})

    proxy.restore_traffic()
    await stop_first()
    await wait_until_async(lambda: replica.get_routes() == {"w": "second"})
    proxy.stall_traffic()
    await wait_until_async(lambda: replica.get_routes() == {"w": None})
    proxy.cut_connections()
    proxy.restore_traffic()
    await wait_until_async(
        lambda: replica.get_routes() == {"w": "second"} and worker.uplink.active_link.url == proxy.url
    )

    gc.collect()
    assert "Unclosed connection" not in caplog.text


async def test_relay_cut_off_from_the_replicas_releases_its_workers(network):
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url))
    relay_url, _ = network.start_relay("relay", [proxy.url])
    network.start_scripted_worker("w", [replica.url], [relay_url])
    await wait_until_async(lambda: replica.get_routes() == {"w": "relay"})

    proxy.cut_connections()

    await wait_until_async(lambda: replica.get_routes() == {"w": None})
    assert (await network.open_session("").get(relay_url + "/readyz")).status == 503


async def test_relay_cut_off_from_only_the_leader_releases_its_workers_but_not_in_an_election(network):
    leader, *followers = [await network.start_replica() for _ in range(3)]
    proxy = await network.enter_async_context(TcpProxy(leader.url))
    follower_urls = [follower.url for follower in followers]
    relay_url, _ = network.start_relay("relay", [proxy.url, *follower_urls])
    worker = network.start_scripted_worker("w", [leader.url, *follower_urls], [relay_url])
    await wait_until_async(lambda: leader.get_routes() == followers[0].get_routes() == {"w": "relay"})

    proxy.cut_connections()
    await wait_until_async(lambda: followers[0].probe_count >= 7)
    assert followers[0].get_routes() == {"w": "relay"}
    assert [link.url for link in worker.uplink.links if link.is_subscribed] == [relay_url]

    followers[0].health["has_live_leader"] = True
    await wait_until_async(lambda: leader.get_routes() == followers[0].get_routes() == {"w": None})

    followers[0].health["is_leader"] = True
    await wait_until_async(lambda: followers[0].get_routes() == {"w": "relay"})


async def test_relay_cut_off_from_the_leader_keeps_a_worker_only_while_that_has_no_other_path(network):
    leader, *followers = [await network.start_replica() for _ in range(3)]
    follower_urls = [follower.url for follower in followers]
    leader_proxy = await network.enter_async_context(TcpProxy(leader.url))
    relay_url, _ = network.start_relay("cut", [leader_proxy.url, *follower_urls])
    other_url, _ = network.start_relay("other", [leader.url, *follower_urls])
    other_proxy = await network.enter_async_context(TcpProxy(other_url))
    followers[0].health["has_live_leader"] = True
    leader_proxy.cut_connections()
    other_proxy.cut_connections()
    await wait_until_async(lambda: followers[0].probe_count >= 5)
    network.start_scripted_worker("w", [], [relay_url, other_proxy.url])

    await wait_until_async(lambda: followers[0].get_routes() == {"w": "cut"})
    probe_count = followers[0].probe_count
    await wait_until_async(lambda: followers[0].probe_count >= probe_count + 3 and followers[0].get_routes())
    assert (leader.get_routes(), followers[0].get_routes()) == ({}, {"w": "cut"})

    other_proxy.restore_traffic()
    await wait_until_async(lambda: leader.get_routes() == followers[0].get_routes() == {"w": "other"})


async def test_allocation_follows_its_worker_to_another_relay(network):
    replica = await network.start_replica()
    first_url, stop_first = network.start_relay("first", [replica.url])
    second_url, _ = network.start_relay("second", [replica.url])
    proxy = await network.enter_async_context(TcpProxy(second_url))
    proxy.cut_connections()
    replica.hub.set_assignment(build_assignment())
    replica.hub.send_allocation(allocation := build_allocation("pool:a", [3]))
    worker = network.start_scripted_worker("pool:a", [], [first_url, proxy.url])
    assert await wait_until_async(lambda: worker.allocation) == allocation

    proxy.restore_traffic()
    await stop_first()

    await wait_until_async(lambda: worker.opened_link_count == 2 and worker.allocation == allocation)


async def test_inventory_and_allocation_of_50000_files_pass(network):
    replica, [worker] = await start_site(network, build_request(), "a")
    allocation = build_allocation("a", range(50_000), number=2)
    inventory = build_inventory("a", [task.split.file for task in allocation.tasks], cached_keys=list(range(50_000)))

    replica.hub.send_allocation(allocation)
    worker.uplink.send_message(inventory)

    await wait_until_async(lambda: worker.allocation.number == 2 and len(replica.messages) == 2)
    assert (worker.allocation, replica.messages[1]) == (allocation, inventory)


@pytest.mark.parametrize("hessian", [None, np.ones(6)])
async def test_progress_reports_are_complete_and_precede_the_submission(network, hessian):
    replica, workers = await start_site(network, build_request(is_pooled=hessian is not None))
    for worker in workers:
        for byte_count in range(5):
            worker.report_progress(read_byte_count=byte_count)
        worker.submit(hessian)

    await wait_until_async(lambda: sum(len(item.contributions) for item in replica.get_messages(Submission)) == 3)
    byte_counts = {worker.worker: [] for worker in workers}
    for message in replica.messages:
        if isinstance(message, WorkerProgress):
            byte_counts[message.worker].append(message.read_byte_count)
        elif isinstance(message, Submission):
            assert all(byte_counts[item.worker] == list(range(5)) for item in message.contributions)


async def test_reopened_round_is_summed_again_without_the_worker_that_lost_its_splits(network):
    replica, (first, second, idle) = await start_site(network, build_request(is_pooled=True))
    first.submit(np.ones(6))
    await wait_until_async(lambda: get_sums(replica))

    replica.hub.send_allocation(build_allocation("a", [0, 2], number=2))
    replica.hub.send_allocation(build_allocation("c", [], number=3))
    replica.hub.set_request(request := build_request(is_pooled=True, digest="reopened"))
    for worker in (first, second, idle):
        await worker.wait_for_request(request)
    first.submit(np.full(6, 20.0))
    second.submit(np.full(6, 300.0))

    await wait_until_async(lambda: len(get_sums(replica)) == 2)
    assert get_sums(replica) == [("a", 1), ("ab", 320)]


async def test_starting_round_does_not_wait_for_the_reference(network):
    replica, blob = await network.start_replica(), bytes(1_000_000)
    proxy = await network.enter_async_context(TcpProxy(replica.url, bytes_per_second=1e6))
    worker = network.start_scripted_worker("w", [], [network.start_relay("relay", [proxy.url])[0]])
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: replica.messages)

    replica.hub.send_allocation(build_allocation("w", [0]))
    replica.hub.set_request(request := build_request(is_start=True, reference_blob=blob), blob)

    await worker.wait_for_request(request)
    assert worker.allocation and not worker.uplink.references
    await wait_until_async(lambda: worker.uplink.references)
    replica.hub.set_request(request := build_request(2, reference_blob=blob), blob)
    await worker.wait_for_request(request)
    assert worker.reference_blob == blob
    assert replica.hub.get_byte_counts()[0] // len(blob) == 1


@pytest.mark.parametrize("is_pool", [False, True])
@pytest.mark.parametrize("curvature", [Curvature.POOLED, Curvature.AUTO])
async def test_each_split_counts_once_with_a_connection_cut_in_every_round(network, tmp_path, curvature, is_pool):
    """The workers are a pool, or else serve one shard each and three have standbys."""
    paths = write_shards(tmp_path / "hour-0", shard_count=6)
    leader = await network.start_replica(InMemoryLeader)
    upstream = [await network.enter_async_context(TcpProxy(leader.url)) for _ in range(2)]
    relay_urls = [network.start_relay(f"relay-{index}", [proxy.url])[0] for index, proxy in enumerate(upstream)]
    downstream = [await network.enter_async_context(TcpProxy(url)) for url in relay_urls]
    for index, path in enumerate(paths):
        urls = [proxy.url for proxy in (downstream if index % 2 else downstream[::-1])]
        network.start_worker(f"pool:{index}" if is_pool else path.stem, tmp_path, [leader.url], urls)
        if index < 3 and not is_pool:
            network.start_worker(f"standby-{index}", tmp_path, [leader.url], urls[::-1] if index else urls, path.stem)

    async def cut_one_proxy(request):
        await asyncio.sleep(0.002 * (request.tag.round_number % 3))
        proxy = [*upstream, *downstream][request.tag.round_number % 4]
        proxy.cut_connections()
        proxy.restore_traffic()

    commits = await leader.run_retrain(tmp_path / "hour-0", cut_one_proxy, curvature=curvature)

    blobs = {digest: blob for commit in commits for digest, blob in commit.blobs.items()}
    for commit in commits:
        assert verify_record(commit.record_digest, blobs.__getitem__).summary.shards == [path.stem for path in paths]
    assert compute_model_gap(commits[-1].model, paths) <= 1e-8
