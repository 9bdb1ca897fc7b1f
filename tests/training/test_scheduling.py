"""Division, packing and balance of a pool's splits, and the timeouts for their readers, on the virtual clock."""

from dataclasses import replace

import numpy as np
import pytest

from detnewton.formats.codec import decode_value
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.training.retrain.instructions import Broadcast
from detnewton.training.retrain.records import Checkpoint, RoundRecord
from detnewton.training.scheduler.division import Division
from detnewton.training.scheduler.messages import SplitFailure
from detnewton.training.scheduler.suspicion import RequestClock
from detnewton.training.scheduler.workers import Worker
from tests.training.datasets import assert_optimal, create_pool
from tests.training.faults import DeadWorkers, LoadFailures, SlowMachines, UnreachableWorkers
from tests.training.limits import check_limit, expect_exceeded_limit
from tests.training.scenarios import Cluster, Fault, run_trials
from tests.training.simulated_worker import DECODE_SECONDS, GRADIENT_SECONDS
from tests.training.simulation import LATENCY_SECONDS, Faults, Simulation, WorkerSpec
from tests.training.sized_files import assert_complete, create_files, create_workers

GIGABYTE = 10**9
READ_FAILURE = SplitFailure(message="storage is unavailable", is_input_error=False)


def decode_checkpoint(simulation, commit):
    return decode_value(simulation.blobs[commit.checkpoint_digest], Checkpoint)


def decode_table(simulation, result):
    return decode_checkpoint(simulation, result.commits[-1]).decode_table(simulation.blobs.__getitem__)


def sum_bytes(simulation, result, workers):
    """Return the file bytes that each worker evaluates in the last round."""
    table, byte_counts = decode_table(simulation, result), {worker.name: 0.0 for worker in workers}
    for response in decode_value(simulation.blobs[result.commits[-1].record_digest], RoundRecord).inputs.responses:
        byte_counts[response.contribution.worker] += table.byte_counts[response.splits].sum()
    return np.array(list(byte_counts.values()))


@pytest.mark.parametrize(("worker_count", "file_count"), [(3, 1), (8, 12), (24, 200)])
@pytest.mark.parametrize("largest_bytes", [5e6, 100 * GIGABYTE])
def test_zipf_sized_files_leave_the_busiest_worker_near_the_mean(worker_count, file_count, largest_bytes):
    files = create_files(largest_bytes * max(1, worker_count / 8) / np.arange(1, file_count + 1))
    simulation, workers = Simulation(), create_workers(files, worker_count)
    assert_complete(result := simulation.run_retrain(files, workers=workers), files)
    loads = sum_bytes(simulation, result, workers)
    assert loads.max() <= 1.2 * loads.mean()


def test_five_nearly_equal_row_groups_are_read_once_by_six_workers():
    files = [FileEntry(0, "shard", f"{index}.parquet", 160_000_000 + 1000 * index, True) for index in range(5)]
    division = Division(sum(file.byte_count for file in files) / 6, files[-1].byte_count)
    assert len(list(division.build_splits(files))) == 5


@pytest.mark.parametrize(("suspicion_factor", "is_late"), [(1, True), (5, False)])
def test_suspicion_factor_delays_speculative_tasks(suspicion_factor, is_late):
    answered = Worker("answered", "site", None, answer_time=0.1)
    worker = Worker("busy", "site", None, is_connected=True, has_open_primaries=True)
    RequestClock(1.0, suspicion_factor, 0.0).classify_workers([answered, worker], 1.5)
    assert worker.is_late == is_late


def test_files_are_not_divided_if_that_gains_nothing():
    simulation, files = Simulation(), create_files([20e6] * 16)
    assert len(decode_table(simulation, simulation.run_retrain(files, workers=create_workers(files, 8)))) == 16


@pytest.mark.parametrize(("file_bytes", "expected"), [(4e6, [1 / 8, 1 / 8, 1 / 4, 1 / 2]), (100e6, [1 / 4] * 4)])
def test_shares_follow_the_threads_until_memory_limits_them(file_bytes, expected):
    simulation, files = Simulation(), create_files([file_bytes] * 160)
    pairs = zip(create_workers(files, 4), [2, 2, 4, 8], strict=True)
    workers = [replace(worker, thread_count=count, memory_limit=5 * GIGABYTE) for worker, count in pairs]
    loads = sum_bytes(simulation, simulation.run_retrain(files, workers=workers), workers)
    assert loads / loads.sum() == pytest.approx(expected, rel=0.05)


def test_files_with_two_readers_are_spread_evenly():
    simulation, files = Simulation(), create_files([4 * GIGABYTE] * 24)
    workers = create_pool(files, reader_count=2)
    assert sum_bytes(simulation, simulation.run_retrain(files, workers=workers), workers).max() <= 1.15 * 4 * GIGABYTE


@pytest.mark.parametrize(
    ("file_count", "row_group_byte_count"),
    [
        *((file_count, 2**23) for file_count in (1, 24, 37, 150)),
        *((file_count, 0) for file_count in (1, 37, 150)),
        pytest.param(24, 0, marks=expect_exceeded_limit("a worker reads 1.22 shares")),
    ],
)
def test_a_window_reads_only_each_workers_share_of_the_new_hour(file_count, row_group_byte_count):
    shares = np.random.default_rng(0).uniform(0.5, 1.5, (7, file_count))
    hours = [create_files(4 * GIGABYTE * row / row.sum(), hour) for hour, row in enumerate(shares)]
    simulation = Simulation(should_verify=False, row_group_byte_count=row_group_byte_count)
    workers = create_workers(hours[0], 24)
    for hour in range(2, len(hours)):
        result = simulation.run_retrain(hours[hour], older=hours[hour - 2 : hour][::-1], workers=workers, gate=False)
        if hour > 2:
            check_limit(max(result.count_read_bytes().values()), 1.2 * 4 * GIGABYTE / 24)
        assert sum_bytes(simulation, result, workers).max() <= 1.2 * 3 * 4 * GIGABYTE / 24


@pytest.mark.parametrize(
    ("is_same_snapshot", "has_slow_new_pages"),
    [
        (False, False),
        (True, False),
        (True, True),
        pytest.param(False, True, marks=expect_exceeded_limit("a worker with reused pages takes 1.4 shares")),
    ],
)
def test_a_doubled_pool_is_used(is_same_snapshot, has_slow_new_pages):
    simulation, files = Simulation(has_slow_new_pages=has_slow_new_pages), create_files([4 * GIGABYTE] * 8)
    workers = create_workers(files, 16)
    simulation.run_retrain(files, workers=workers[:8])
    files = files if is_same_snapshot else create_files([4 * GIGABYTE] * 8, hour=1)
    result = simulation.run_retrain(files, workers=workers)
    check_limit(sum_bytes(simulation, result, workers).max(), 1.2 * 2 * GIGABYTE)


def test_split_that_was_packed_in_the_absence_of_its_different_holders_is_unpacked():
    files = create_files([10**4] * 90)
    paths, site = list(files), next(iter(files.values())).site
    workers = [WorkerSpec(f"w{index}", site, paths=frozenset(paths[index::3])) for index in range(3)]
    result = Simulation().run_retrain(files, workers=workers, faults=DeadWorkers(["w1", "w2"], end=2.0), timeout=60)
    assert result.outcome is not None, result.progress.reason
    assert_complete(result, files)


def test_small_files_are_packed_and_each_is_read_once():
    simulation, files = Simulation(), create_files([10**5] * 400)
    assert_complete(result := simulation.run_retrain(files, workers=create_workers(files, 2)), files)
    table = decode_table(simulation, result)
    assert 8 <= len(table) <= 40
    assert sorted(file.path for record in table.records for file in record.split.files) == sorted(files)
    assert sum(result.count_read_bytes().values()) == 400 * 10**5
    assert result.summaries[-1].shards == sorted(files)


@pytest.mark.parametrize("is_input_error", [True, False])
def test_a_bad_file_does_not_exclude_the_others_of_its_packed_split(is_input_error):
    files = create_files([10**5] * 400)
    path, failure = list(files)[7], SplitFailure(message="checksum mismatch", is_input_error=is_input_error)
    result = Simulation().run_retrain(files, workers=create_workers(files, 2), faults=LoadFailures([path], failure))
    assert_optimal(result, files)
    assert (result.model.missing_shards, result.model.coverage) == ([path], pytest.approx(399 / 400))
    assert failure.message in result.outcome.shard_errors[path]


@pytest.mark.parametrize(
    ("silent_count", "site_count", "settings", "is_excluded"),
    [(1, 1, {}, True), (2, 1, {}, False), (1, 3, {}, False), (1, 1, {"minimum_coverage": 1.0}, False)],
    ids=["minor", "above_2_percent", "above_2_percent_of_its_site", "needed_for_coverage"],
)
def test_only_a_minor_share_with_silent_readers_is_excluded_early(silent_count, site_count, settings, is_excluded):
    files = create_files([10**8] * 60, site_count=site_count)
    silent_workers = list(files)[:silent_count]
    result = Simulation().run_retrain(files, faults=UnreachableWorkers(silent_workers, end=20), **settings)
    assert_optimal(result, files)
    assert result.model.missing_shards == silent_workers * is_excluded
    assert TimingSettings().minor_timeout_seconds < result.seconds < 15 if is_excluded else result.seconds > 20


def test_a_minor_share_whose_reader_reports_progress_is_awaited():
    files = create_files([10**8] * 60)
    assert_complete(result := Simulation().run_retrain(files, faults=SlowMachines(list(files)[:1], disk=250)), files)
    assert result.seconds > 20


def test_a_failed_read_is_offered_again_to_the_workers_that_failed_it():
    files = create_files([10**8] * 4)
    faults = LoadFailures(list(files)[:1], READ_FAILURE, end=40)
    assert_complete(result := Simulation().run_retrain(files, workers=create_workers(files, 2), faults=faults), files)
    assert 40 < result.seconds < 45


def test_a_failed_read_is_offered_to_a_new_worker():
    class LateReader(LoadFailures):
        is_alive = staticmethod(DeadWorkers(["worker-2"], end=40).is_alive)

    files = create_files([10**8] * 4)
    faults = LateReader(list(files)[:1], READ_FAILURE, workers=["worker-0", "worker-1"])
    assert_complete(result := Simulation().run_retrain(files, workers=create_workers(files, 3), faults=faults), files)
    assert 40 < result.seconds < 45


def test_a_file_that_most_readers_fail_reaches_one_that_can_read_it():
    files = create_files([10**9] * 24)
    workers = create_workers(files, 12)
    faults = LoadFailures(list(files)[:1], READ_FAILURE, workers=sorted(worker.name for worker in workers)[:-1])
    assert_complete(Simulation().run_retrain(files, workers=workers, faults=faults), files)


def test_a_slow_worker_first_loads_the_files_of_its_dead_peer_and_computes_no_step():
    cluster = Cluster(seed=0, worker_count=26, site_count=1, is_listed=False)
    cluster.simulation.has_slow_new_pages = False
    dead, slow = (worker.name for worker in cluster.workers[:2])

    result = cluster.run_hour([Fault("dead", 0, 900, {dead}), Fault("slow cpu", 0, 900, {slow}, 20)])

    records = [decode_value(cluster.simulation.blobs[commit.record_digest], RoundRecord) for commit in result.commits]
    parts = [part for record in records for part in record.inputs.responses if part.contribution.worker == slow]
    assert result.model.coverage == 1 and len(parts[-1].splits) == 2
    assert not any(len(part.contribution.steps) for part in parts)
    load_seconds = 2 * 20 * (DECODE_SECONDS + GRADIENT_SECONDS) / cluster.file_count
    complete_count = 1 + [summary.coverage for summary in result.summaries].index(1)
    assert sum(summary.timings["gather"] for summary in result.summaries[:complete_count]) < load_seconds + 2


def test_slow_workers_first_load_the_files_that_they_share_and_compute_no_step():
    cluster = Cluster(seed=0, worker_count=26, site_count=1, is_listed=False)
    cluster.simulation.has_slow_new_pages = False
    slow_workers = {worker.name for worker in cluster.workers[::13]}

    result = cluster.run_hour([Fault("slow cpu", 0, 900, slow_workers, 20)])

    records = [decode_value(cluster.simulation.blobs[commit.record_digest], RoundRecord) for commit in result.commits]
    parts = [[part for part in item.inputs.responses if part.contribution.worker in slow_workers] for item in records]
    assert [summary.coverage for summary in result.summaries] == [1] * len(records)
    assert sum(len(part.splits) for part in parts[0]) == 2
    assert parts[1] and not any(len(part.contribution.steps) for part in parts[1])


@pytest.mark.parametrize(
    ("min_seconds", "max_seconds"), [(2, 4), pytest.param(1.8, 2.2, marks=expect_exceeded_limit("it costs 3.6 s"))]
)
def test_a_late_site_causes_no_speculative_task(min_seconds, max_seconds):
    files = create_files([GIGABYTE] * 12, site_count=3)
    late_site = next(iter(files.values())).site

    class LateSite(Faults):
        round_number = 0

        def observe_instruction(self, instruction, now):
            if isinstance(instruction, Broadcast):
                self.round_number = instruction.request.tag.round_number

        def get_latency(self, site, now):
            return LATENCY_SECONDS + 2 * (site == late_site and self.round_number == 2)

    undisturbed, result = (
        Simulation().run_retrain(files, workers=create_pool(files), faults=f) for f in (None, LateSite())
    )
    assert_complete(result, files)
    assert not result.moves
    # The link preserves the order, so the last reports of round 2 delay round 3 too.
    assert result.seconds - undisturbed.seconds >= min_seconds
    check_limit(result.seconds - undisturbed.seconds, max_seconds)


def test_a_late_shard_changes_the_table_and_nothing_is_read_again():
    simulation, files = Simulation(), create_files([10**8] * 20)

    class LateShard(Faults):
        has_arrived = False

        def observe_instruction(self, instruction, now):
            self.has_arrived |= isinstance(instruction, Broadcast) and instruction.request.tag.round_number == 2

        def is_alive(self, worker, now):
            return self.has_arrived or worker != next(iter(files))

    options = {"sizes": dict.fromkeys(files, SplitSize(1000)), "is_listed": False}
    assert_complete(result := simulation.run_retrain(files, faults=LateShard(), **options), files)
    assert result.summaries[0].coverage == 0.95
    assert len({decode_checkpoint(simulation, commit).layout_id for commit in result.commits}) == 2
    assert sum(result.count_read_bytes().values()) == pytest.approx(20 * 10**8)


@pytest.mark.parametrize("first_seed", range(0, 32, 4))
def test_a_retrain_ends_within_two_undisturbed_times_of_its_last_fault(first_seed):
    assert max(trial.recovery_ratio for trial in run_trials(first_seed, 4, worker_count=8)) <= 2


SLOW_RESTART = expect_exceeded_limit("a restarted worker has neither cached rows nor reusable pages")


@pytest.mark.parametrize(
    "first_seed", [pytest.param(seed, marks=SLOW_RESTART if seed in (12, 20) else ()) for seed in range(0, 32, 4)]
)
def test_a_retrain_ends_within_two_warm_times_of_its_last_fault_even_after_a_restart(first_seed):
    check_limit(max(trial.warm_ratio for trial in run_trials(first_seed, 4, worker_count=8)), 2)
