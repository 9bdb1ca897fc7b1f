import asyncio
import logging

import pytest

from detnewton.formats.settings import DataSettings
from detnewton.nodes.transport.frames import Preload
from detnewton.retrain.messages import Announcement, Rejection, RejectionReason, ShardFailure, Submission
from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.leader import InMemoryLeader
from tests.support.reference import compute_model_gap
from tests.support.shards import write_shards
from tests.support.waiting import wait_until_async


@pytest.fixture
def count_loads(caplog):
    caplog.set_level(logging.INFO, "detnewton.nodes.worker")
    return lambda: caplog.messages.count("shard loaded")


async def assign_snapshot(replica, assignment):
    replica.messages.clear()
    replica.hub.set_assignment(assignment)
    return (await wait_until_async(lambda: replica.messages))[0]


async def test_shard_is_reloaded_only_when_its_files_or_settings_change(network, tmp_path, count_loads):
    write_shards(tmp_path / "hour-0", shard_count=1, row_count=100)
    first, second = await network.start_replica(), await network.start_replica()
    network.start_worker("shard-0", tmp_path, [first.url, second.url])

    assert (await assign_snapshot(first, build_assignment(1))).summary.row_count == 100
    assert (await assign_snapshot(second, build_assignment(2))).summary.row_count == 100
    assert count_loads() == 1

    write_shards(tmp_path / "hour-0", shard_count=1, row_count=150)
    assert (await assign_snapshot(second, build_assignment(3))).summary.row_count == 150
    assert (await assign_snapshot(second, build_assignment(4, features=("x1",)))).summary.feature_names == ["x1"]
    assert count_loads() == 3


async def test_preloaded_shard_serves_the_assignment(network, tmp_path, count_loads):
    for hour in (0, 1):
        write_shards(tmp_path / f"hour-{hour}", shard_count=1, row_count=100 + hour)
    replica = await network.start_replica()
    network.start_worker("shard-0", tmp_path, [replica.url], preload=Preload("hour-0", DataSettings()))
    await wait_until_async(lambda: count_loads() == 1)
    replica.hub.set_preload(Preload("hour-1", DataSettings()))
    await wait_until_async(lambda: count_loads() == 2)

    assert (await assign_snapshot(replica, build_assignment(snapshot="hour-1"))).summary.row_count == 101
    assert count_loads() == 2


async def test_preload_hint_waits_for_the_end_of_the_assignment(network, tmp_path, count_loads):
    for hour in (0, 1):
        write_shards(tmp_path / f"hour-{hour}", shard_count=1, row_count=100)
    leader = await network.start_replica(InMemoryLeader)
    network.start_worker("shard-0", tmp_path, [leader.url])

    async def send_hint(_request):
        assert count_loads() == 1
        leader.hub.set_preload(Preload("hour-1", DataSettings()))

    assert (await leader.run_retrain(tmp_path / "hour-0", send_hint))[-1].model.converged
    await wait_until_async(lambda: count_loads() == 2)


async def test_late_shard_is_reported_and_then_announced(network, tmp_path):
    replica = await network.start_replica()
    network.start_worker("shard-0", tmp_path, [replica.url])

    failure = await assign_snapshot(replica, build_assignment())
    assert isinstance(failure, ShardFailure) and not failure.is_input_error and "hour-0" in failure.message

    write_shards(tmp_path / "staging", shard_count=1)
    (tmp_path / "staging").rename(tmp_path / "hour-0")
    await wait_until_async(lambda: replica.get_messages(Announcement))


async def test_invalid_input_is_reported_and_the_next_snapshot_is_served(network, tmp_path):
    [path] = write_shards(tmp_path / "hour-0", shard_count=1)
    path.write_bytes(path.read_bytes()[:1000])
    write_shards(tmp_path / "hour-1", shard_count=1)
    replica = await network.start_replica()
    network.start_worker("shard-0", tmp_path, [replica.url])

    failure = await assign_snapshot(replica, build_assignment())
    assert failure.is_input_error and "shard-0.parquet" in failure.message
    assert (await assign_snapshot(replica, build_assignment(snapshot="../hour-1"))).is_input_error
    assert isinstance(await assign_snapshot(replica, build_assignment(snapshot="hour-1")), Announcement)


async def test_worker_survives_an_undecodable_request(network, tmp_path):
    write_shards(tmp_path / "hour-0", shard_count=1)
    leader = await network.start_replica(InMemoryLeader)
    network.start_worker("shard-0", tmp_path, [leader.url])
    await assign_snapshot(leader, build_assignment())

    leader.hub.set_request(build_request(dimension=6, task=b"\xc1"))

    assert not (await wait_until_async(lambda: leader.get_messages(ShardFailure)))[0].is_input_error
    assert (await leader.run_retrain(tmp_path / "hour-0"))[-1].model.converged


async def test_retrain_completes_when_every_round_loses_its_connections(network, tmp_path, count_loads):
    paths = write_shards(tmp_path / "hour-0", shard_count=3)
    leader = await network.start_replica(InMemoryLeader)
    for path in paths:
        network.start_worker(path.stem, tmp_path, [leader.url])

    async def close_connections(request):
        await asyncio.sleep(0.001 * request.tag.round_number)
        leader.hub.close_connections()

    commits = await leader.run_retrain(tmp_path / "hour-0", close_connections)

    assert compute_model_gap(commits[-1].model, paths) <= 1e-8
    assert count_loads() == 3


async def test_reply_refused_as_not_announced_is_repeated_after_an_announcement(network, tmp_path):
    write_shards(tmp_path / "hour-0", shard_count=1)
    leader = await network.start_replica(InMemoryLeader)
    network.start_worker("shard-0", tmp_path, [leader.url])

    async def refuse_first_reply(request):
        handle = leader.handle

        def refuse_reply(message):
            assert isinstance(message, Submission)
            leader.handle = handle
            return [Rejection(reason=RejectionReason.NOT_ANNOUNCED, shard="shard-0", worker="shard-0", tag=request.tag)]

        leader.handle = refuse_reply

    commits = await leader.run_retrain(tmp_path / "hour-0", refuse_first_reply)

    assert len(leader.get_messages(Announcement)) == 1 + len(commits)
