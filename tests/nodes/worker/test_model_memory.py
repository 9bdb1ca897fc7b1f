"""What a worker keeps for its models besides their rows: requests, matrices, references and heap memory."""

import gc
import re
import tracemalloc
import weakref
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.cache.matrix_memory import find_vector_error
from detnewton.cache.split_cache import CachedSplit, SplitCache
from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.references import MAX_REFERENCE_COUNT, ReferenceCache
from detnewton.numerics.split_rows import build_split_rows
from detnewton.training.retrain.messages import RoundRequest
from detnewton.training.retrain.records import Checkpoint
from detnewton.training.retrain.round import Round
from detnewton.training.scheduler.messages import WorkerProgress
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import write_shards
from testing.waiting import wait_until_async

VECTOR_BYTES = 10**7


def add_vectors(leader, byte_count):
    """Give each request a new vector, as the uplink does for a model with ids."""
    handle_request = leader.worker.handle_request

    def handle_request_with_vectors(request, *arguments):
        handle_request(replace(request, vectors={"digest": bytes(byte_count)}), *arguments)

    leader.worker.handle_request = handle_request_with_vectors


async def test_finished_models_free_their_requests_and_matrices(start_worker, tmp_path):
    paths, leader, steps = write_shards(tmp_path / "hour", shard_count=2, row_count=200), start_worker(), []
    add_vectors(leader, VECTOR_BYTES)
    tracemalloc.start()
    try:
        for slot in map("model-{}".format, range(10)):
            await leader.assign_window("hour", slot=slot)
            leader.allocate_files()
            await leader.run_round(paths)
            steps.append(weakref.ref(leader.worker._slots[slot].host._hessians.step))
            leader.worker.handle_assignment(None, slot)
        gc.collect()
        traces = tracemalloc.take_snapshot().traces
    finally:
        tracemalloc.stop()

    assert sum(VECTOR_BYTES <= trace.size < VECTOR_BYTES + 100 for trace in traces) == 1
    assert [step() is None for step in steps] == [True] * 9 + [False]


async def test_retrain_continues_if_its_assignment_returns_after_another_models_request(start_worker, tmp_path):
    paths, leader = write_shards(tmp_path / "hour", shard_count=2, row_count=200), start_worker()
    states = []
    for slot in "first", "second":
        await leader.assign_window("hour", slot=slot)
        leader.allocate_files()
        await leader.run_round(paths)
        states.append((leader.assignment, leader.tasks, leader.request, leader.point))
        leader.worker.handle_assignment(None, slot)
    leader.assignment, leader.tasks, leader.request, leader.point = states[0]

    leader.worker.handle_assignment(leader.assignment, "first")
    leader.worker.handle_request(leader.request, None, "first")

    await leader.check_answer(paths)


async def test_vectors_take_the_memory_of_rows(start_worker, tmp_path, reads):
    paths = write_shards(tmp_path / "hour", shard_count=12, row_count=10_000)
    leader = start_worker(memory_limit=2 * VECTOR_BYTES + 5 * 10**6)
    await leader.assign_window("hour")
    leader.allocate_files()
    for _ in range(2):
        await leader.run_round(paths)
    assert reads.counts.total() == len(paths)

    add_vectors(leader, VECTOR_BYTES)
    await leader.run_round(paths)

    assert leader.worker._pipeline._cache.used_byte_count <= 25 * 10**6 // 4


async def test_vectors_above_the_limit_are_refused_with_the_limit_that_they_need(start_worker, tmp_path):
    async def start_round(memory_limit):
        leader = start_worker(memory_limit=memory_limit)
        handle_request = leader.worker.handle_request
        leader.worker.handle_request = lambda request, *arguments: handle_request(
            replace(request, vector_byte_count=6 * 10**8), *arguments
        )
        await leader.assign_window("hour")
        leader.allocate_files()
        leader.send_request()
        return leader

    paths, leader = write_shards(tmp_path / "hour", shard_count=1, row_count=200), await start_round(10**8)

    await wait_until_async(lambda: leader.collect_failures() or leader.get_answers())

    assert not leader.get_answers() and not leader.worker.uplink._accepts_vectors(6 * 10**8)
    (failure,) = leader.collect_failures().values()
    advised_limit = 10**6 * int(re.search(r"raise --memory-limit to (\d+)MB", failure.message)[1])
    assert advised_limit < 1.5 * failure.required_memory_limit and find_vector_error(66 * 10**7, advised_limit) is None
    await (await start_round(failure.required_memory_limit)).check_answer(paths)


@expect_known_issue("each request's vectors are checked alone")
async def test_vectors_of_concurrent_retrains_are_refused_if_their_sum_exceeds_the_limit(start_worker, tmp_path):
    memory_limit, vector_byte_count = 10**9, 4 * 10**8
    assert find_vector_error(vector_byte_count, memory_limit) is None
    assert find_vector_error(2 * vector_byte_count, memory_limit) is not None
    paths, leader = (
        write_shards(tmp_path / "hour", shard_count=1, row_count=200),
        start_worker(memory_limit=memory_limit),
    )
    handle_request = leader.worker.handle_request
    leader.worker.handle_request = lambda request, *arguments: handle_request(
        replace(request, vector_byte_count=vector_byte_count), *arguments
    )
    await leader.assign_window("hour", slot="first")
    leader.allocate_files()
    await leader.run_round(paths)
    await leader.assign_window("hour", slot="second")
    leader.allocate_files()
    leader.send_request()

    await wait_until_async(lambda: leader.collect_failures() or leader.get_answers())

    check_expectation(not leader.get_answers(), len(leader.get_answers()))


@pytest.mark.parametrize(("id_count", "memory_limit"), [(10**5, 10**6), (2 * 10**6, 10**8), (16 * 10**6, 12 * 10**8)])
def test_vectors_of_an_ordinary_warm_retrain_are_accepted(id_count, memory_limit):
    """The last limit is the default on a machine with 2 GB."""
    assert find_vector_error(24 * id_count, memory_limit) is None


def test_request_of_an_id_round_states_the_size_of_its_vectors():
    request = RoundRequest(
        tag=None, dimension=1, reference_digest=None, task=b"", vectors={"a": bytes(5), "b": bytes(7)}
    )
    optimizer = Mock(task=None, **{"estimate_answer_bytes.return_value": 0, "state.feature_names": []})
    parent = Mock(**{"plan_round.return_value": (optimizer, request)})
    parent.checkpoint = Checkpoint(retrain_id="", snapshots=[], feature_names=[], optimizer=None)
    current = Round(parent, "", np.ones(1, bool), 1, 0, False, 1, False)
    assert current.collector.request.vector_byte_count == 12
    assert b"vector_byte_count" not in encode_value(current.recorded_request)


async def test_reports_state_how_many_retrains_fit(start_worker, tmp_path):
    write_shards(tmp_path / "hour", shard_count=1, row_count=200)
    leader = start_worker(memory_limit=5 * VECTOR_BYTES)
    add_vectors(leader, VECTOR_BYTES)
    for slot in "first", "second":
        await leader.assign_window("hour", slot=slot)
        leader.allocate_files()
        leader.send_request()
    await wait_until_async(lambda: any(item.max_retrain_count == 1 for item in leader.get_messages(WorkerProgress)))


@pytest.mark.parametrize("concurrent_count", [1, 5])
def test_references_are_kept_only_for_as_many_models_as_run_at_once(concurrent_count):
    references = ReferenceCache()
    for index in range(100):
        references.set_requested_digest(None, f"model-{index - concurrent_count}")
        references.set_requested_digest(f"digest-{index}", f"model-{index}")
        references.add_blob(f"digest-{index}", b"")
    assert len(references) == MAX_REFERENCE_COUNT + 2 * (concurrent_count - 1)


def test_heap_memory_of_evicted_rows_is_released_before_other_memory_is_reserved(monkeypatch):
    cache, trimmed_byte_counts = SplitCache(10**9), []
    monkeypatch.setattr(
        "detnewton.cache.split_cache.trim_heap", lambda: trimmed_byte_counts.append(cache.used_byte_count)
    )
    cached = CachedSplit(None, "hour")
    with cache.condition:
        cache.add_chunk(cached, 0, build_split_rows(np.zeros((10**6, 1)), np.zeros(10**6)))
        cached.chunks.clear()
        cache.reserve_bytes(10**6, 0)
    assert trimmed_byte_counts == [0]


def test_worker_threads_share_one_heap_arena(tmp_path, start_cluster):
    """glibc maps each further arena at a multiple of 64 MiB, and reserves the rest of that size without access."""
    write_shards(tmp_path / "data" / "hour-0", shard_count=8, row_count=2000)
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--set=worker.thread_count=8", replica_count=1)
    assert cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0")).state == "published"
    lines = Path(f"/proc/{cluster.get_process('worker-0').pid}/maps").read_text().splitlines()
    ranges = [[int(address, 16) for address in line.split()[0].split("-")] for line in lines if " ---p " in line]
    assert sum(stop % 2**26 == 0 and 2**20 < stop - start < 2**26 for start, stop in ranges) <= 2
