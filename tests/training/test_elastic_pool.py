"""Workers that join, leave or are lost during a long read, on the virtual clock. Each link carries 100 MB/s."""

from dataclasses import replace
from functools import cache

import pytest

from detnewton.training.scheduler.messages import TaskRole
from tests.training.elastic_pool import (
    BYTES_PER_SECOND,
    FILES,
    NAMES,
    SHARE_BYTES,
    WORKER_COUNT,
    WORKERS,
    PoolEvents,
    run_pool_retrain,
)
from tests.training.limits import check_limit, expect_exceeded_limit
from tests.training.simulated_worker import MEMORY_PER_FILE_BYTE
from tests.training.simulation import Simulation
from tests.training.sized_files import assert_complete, create_files

LOAD_SECONDS = SHARE_BYTES / BYTES_PER_SECOND
LATE_SECONDS = 0.85 * LOAD_SECONDS


@cache
def measure_undisturbed_seconds():
    return run_pool_retrain(PoolEvents()).seconds


def count_reads(result):
    return sum(result.count_read_bytes().values()) / WORKER_COUNT / SHARE_BYTES


def test_workers_that_join_get_the_unread_splits_of_the_first():
    result = run_pool_retrain(PoolEvents(NAMES[2:], start=3))
    assert result.seconds <= 3 + 1.15 * measure_undisturbed_seconds()
    assert count_reads(result) <= 1.02


@pytest.mark.parametrize(("lost_count", "max_ratio"), [(1, 1.2), (5, 2.05)])
def test_the_splits_of_lost_workers_are_spread_evenly_as_primaries(lost_count, max_ratio):
    result = run_pool_retrain(events := PoolEvents(NAMES[:lost_count], end=LATE_SECONDS))
    assert result.seconds <= max_ratio * measure_undisturbed_seconds()
    assert all(task.role is not TaskRole.SPECULATIVE for allocation in events.allocations for task in allocation.tasks)


def test_a_retrain_that_ends_within_the_notice_period_loses_no_finished_split():
    result = run_pool_retrain(PoolEvents(NAMES[:5], notice=LATE_SECONDS, end=LATE_SECONDS + 10))
    assert result.seconds <= 1.25 * measure_undisturbed_seconds()


def test_a_leaving_worker_stops_reading_and_its_successors_read_each_split_once():
    result = run_pool_retrain(PoolEvents(NAMES[:2], notice=5, end=15))
    assert max(result.count_read_bytes()[name] for name in NAMES[:2]) <= 7 * BYTES_PER_SECOND
    assert sum(result.count_read_bytes()[name] for name in NAMES[2:]) <= 1.01 * WORKER_COUNT * SHARE_BYTES
    assert result.seconds <= 1.35 * measure_undisturbed_seconds()


def test_leaving_workers_finish_the_retrain_if_no_other_reader_exists():
    result = run_pool_retrain(PoolEvents(NAMES, notice=1))
    assert not result.moves and count_reads(result) == pytest.approx(1)


@pytest.mark.parametrize("outage", [(5, 7), (LOAD_SECONDS - 1, LOAD_SECONDS + 3)], ids=["busy", "taken-over"])
def test_workers_that_reconnect_answer_for_the_splits_that_they_have_loaded(outage):
    assert run_pool_retrain(PoolEvents(NAMES[:5], outage=outage)).seconds <= measure_undisturbed_seconds() + 5


def test_shares_follow_the_reading_speed_if_the_pool_lacks_memory():
    workers = [replace(worker, memory_limit=0.9 * SHARE_BYTES * MEMORY_PER_FILE_BYTE) for worker in WORKERS]
    workers[0] = replace(workers[0], memory_limit=0.1 * SHARE_BYTES)
    simulation, events = Simulation(should_verify=False), PoolEvents(NAMES[:1], speed=3)
    [summary] = simulation.run_retrain(FILES, workers=workers, faults=events, timeout=0.95 * LOAD_SECONDS).summaries
    assert summary.read_byte_counts[NAMES[0]] == pytest.approx(WORKER_COUNT * SHARE_BYTES / 4, rel=0.1)


def test_the_first_allocation_states_the_final_share():
    Simulation().run_retrain(FILES, workers=WORKERS, faults=(events := PoolEvents()), timeout=1)
    assert len(events.allocations) >= WORKER_COUNT
    assert all(item.expected_byte_count == pytest.approx(SHARE_BYTES, rel=0.1) for item in events.allocations)


@expect_exceeded_limit("a leaving worker hands over no loaded rows, so its successors read them again")
def test_a_retrain_that_outlasts_the_notice_period_reads_each_split_about_once():
    check_limit(count_reads(run_pool_retrain(PoolEvents(NAMES[:5], notice=LATE_SECONDS, end=LATE_SECONDS + 2))), 1.1)


@pytest.mark.parametrize(
    "join_seconds", [0, pytest.param(0.5, marks=expect_exceeded_limit("the splits are sized for the first worker"))]
)
def test_a_pool_that_grows_tenfold_is_used_evenly(join_seconds):
    share_byte_count = 3.2e8
    files = create_files([share_byte_count * WORKER_COUNT / 4] * 4)
    simulation = Simulation(should_verify=False, has_slow_new_pages=False, row_group_byte_count=10**7)
    result = simulation.run_retrain(files, workers=WORKERS, faults=PoolEvents(NAMES[1:], start=join_seconds))
    assert_complete(result, files)
    check_limit(max(result.count_read_bytes().values()) / share_byte_count, 1.3)
