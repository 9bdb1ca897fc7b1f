"""An invalid, unreadable, hung or late file costs only its own rows, also in the profile round and in a pack."""

import math
import random

import pytest

from detnewton.formats.settings import TimingSettings
from detnewton.training.retrain.instructions import Broadcast
from detnewton.training.scheduler.memory_limits import MemoryLimits
from detnewton.training.scheduler.messages import Inventory, SplitFailure
from detnewton.training.scheduler.readers import Readers
from detnewton.training.scheduler.workers import Worker
from tests.training.bad_files import (
    ENCODINGS,
    UNREADABLE,
    add_missing_cells,
    assert_published_without,
    create_workers,
    generate_files,
)
from tests.training.datasets import assert_optimal
from tests.training.faults import DeadWorkers, HungReads, LoadFailures, UnreachableWorkers
from tests.training.random_faults import RandomFaultsWithHangs
from tests.training.records import check_record
from tests.training.simulation import Faults, Simulation, WorkerSpec

INVALID = SplitFailure(message="the file is corrupt", is_input_error=True)
PACKED_FILE_COUNT = 400


def create_sole_holders(files, own_count):
    """Return one worker for each of the first `own_count` files, and one for the others."""
    paths = list(files)
    groups = [*([path] for path in paths[:own_count]), paths[own_count:]]
    return [WorkerSpec(f"worker-{index}", paths=frozenset(group)) for index, group in enumerate(groups)]


def test_profile_round_reports_an_older_snapshot_that_is_on_no_worker():
    files, older = generate_files(4), {f"old-{path}": rows for path, rows in generate_files(4, seed=1).items()}
    workers = [WorkerSpec("worker", paths=frozenset(files))]
    result = Simulation().run_retrain(files, older=[older], workers=workers, missing="indicator", timeout=30)
    assert result.outcome is not None, result.progress.reason
    assert result.outcome.damaged_snapshots == {"hour-1": "no worker has any of its files"}


def test_invalid_files_do_not_starve_the_profile_round():
    files = generate_files(240, 100_000_000)
    faults = LoadFailures(paths := list(files)[:100:5], INVALID)
    result = Simulation().run_retrain(files, workers=create_workers(2), faults=faults, missing="indicator", timeout=300)
    assert_published_without(result, files, paths)


@ENCODINGS
@pytest.mark.parametrize("step", [60, 12])
def test_unreadable_files_do_not_take_their_packs(settings, step):
    files = generate_files(PACKED_FILE_COUNT)
    faults = LoadFailures(paths := list(files)[3::step], UNREADABLE)
    result = Simulation().run_retrain(files, workers=create_workers(2), faults=faults, timeout=120, **settings)
    assert_published_without(result, files, paths)


@ENCODINGS
@pytest.mark.parametrize("file_count", [24, PACKED_FILE_COUNT])
@pytest.mark.parametrize("worker_count", [1, 2, 6])
def test_hung_file_is_excluded_alone(settings, file_count, worker_count):
    files = generate_files(file_count, 100_000_000 if file_count < PACKED_FILE_COUNT else None)
    timing = TimingSettings(straggler_timeout_seconds=20)
    faults = HungReads(paths := ["shard-0017"])
    workers = create_workers(worker_count)
    result = Simulation(timing=timing).run_retrain(files, workers=workers, faults=faults, timeout=300, **settings)
    assert_published_without(result, files, paths)


def test_minor_file_whose_reads_stall_for_a_minute_is_included():
    class StalledReads(HungReads):
        def is_hung(self, worker, path, now):
            return now < 60 and super().is_hung(worker, path, now)

    files = generate_files(60, 100_000_000)
    result = Simulation().run_retrain(
        files, workers=create_workers(6), faults=StalledReads(["shard-0017"]), timeout=300
    )
    assert_published_without(result, files, [])


class PauseUntilExcluded(UnreachableWorkers):
    """`worker-0` pauses in round 2, and resumes once a round has been reopened without its file."""

    def __init__(self):
        super().__init__(["worker-0"], round_number=2)
        self._round_numbers = []

    def observe_instruction(self, instruction, now):
        super().observe_instruction(instruction, now)
        if isinstance(instruction, Broadcast):
            if (number := instruction.request.tag.round_number) in self._round_numbers:
                self._end = min(self._end, now)
            self._round_numbers.append(number)

    def get_delays(self, worker, round_number):
        return [0.5]  # The resumed worker reports before the next round opens.


def test_paused_worker_is_readmitted_when_it_resumes():
    files, faults = generate_files(60, 10_000_000), PauseUntilExcluded()
    workers = create_sole_holders(files, 1)
    result = Simulation().run_retrain(files, workers=workers, faults=faults, curvature="lbfgs", timeout=300)
    assert any(commit.model.missing_shards for commit in result.commits)
    assert_published_without(result, files, [])


class LateWorker(Faults):
    """`worker-0` is paused until round 1 opens. Then `dead_worker` dies, and the leader fails over if it should."""

    def __init__(self, dead_worker=None, has_failover=False):
        self._dead_worker, self._has_failover, self._round_number = dead_worker, has_failover, 0

    def observe_instruction(self, instruction, now):
        if isinstance(instruction, Broadcast):
            self._round_number = max(self._round_number, instruction.request.tag.round_number)

    def is_reachable(self, worker, now):
        return worker != "worker-0" or (self._round_number > 0 and not self._has_failover)

    def is_alive(self, worker, now):
        return worker != self._dead_worker or not self._round_number

    def should_fail_over(self, now):
        if is_due := self._has_failover and self._round_number >= 2:
            self._has_failover = False
        return is_due


@pytest.mark.parametrize(("dead_worker", "has_failover"), [(None, False), ("worker-1", False), (None, True)])
def test_late_file_gets_its_missing_indicator(dead_worker, has_failover):
    add_missing_cells(files := generate_files(12, 10_000_000), "shard-0000")
    workers, faults = create_sole_holders(files, 2), LateWorker(dead_worker, has_failover)
    result = Simulation().run_retrain(files, workers=workers, faults=faults, missing="indicator", timeout=300)
    assert_published_without(result, files, ["shard-0001"] if dead_worker else [])
    assert "x0=missing" in result.model.feature_names


@pytest.mark.parametrize("seed", range(12))
def test_encoded_retrain_ends_after_random_faults_and_the_next_hour_is_complete(seed):
    simulation, generator = Simulation(), random.Random(seed)
    file_count, byte_count = [(36, 200_000_000), (PACKED_FILE_COUNT, 2_000_000)][seed % 2]
    for hour, faults in enumerate([RandomFaultsWithHangs(seed), Faults()]):
        files = generate_files(file_count, byte_count, seed=2 * seed + hour)
        for column in range(2):
            add_missing_cells(files, generator.choice(list(files)), column)
        workers = create_sole_holders(files, 3) if seed % 3 == 0 else create_workers(4)
        options = {"missing": "indicator", "gate": False, "timeout": 900}
        result = simulation.run_retrain(files, workers=workers, faults=faults, **options)
        assert result.outcome is not None, result.progress.reason
        assert_optimal(result, files)
        for commit in result.commits:
            check_record(simulation, commit, files)
    assert result.model.coverage == 1
    assert {"x0=missing", "x1=missing"} <= set(result.model.feature_names)


def run_with_large_batches(step, large_worker_count, settings, inventory_delay_seconds=0.0):
    """Every file at a multiple of `step` needs a limit of 2 GB, and 40 workers have 1 GB. The others answer late."""
    files, small_names = generate_files(24, 10_000_000), [f"small-{index}" for index in range(40)]
    workers = [WorkerSpec(name, memory_limit=10**9) for name in small_names]
    workers += [WorkerSpec(f"unique-large-{index}", memory_limit=2 * 10**9) for index in range(large_worker_count)]
    failure = SplitFailure(message="raise the limit", is_input_error=True, required_memory_limit=2 * 10**9)
    faults = LoadFailures(list(files)[::step], failure, small_names)
    faults.is_reachable = lambda worker, now: worker in small_names or now >= inventory_delay_seconds
    return files, Simulation().run_retrain(files, workers=workers, faults=faults, timeout=60, **settings)


@ENCODINGS
@pytest.mark.parametrize("step", [24, 3, 1])
def test_file_above_one_memory_limit_goes_to_a_worker_with_a_higher_one(settings, step):
    files, result = run_with_large_batches(step, 1, settings)
    assert_published_without(result, files, [])
    assert not result.outcome.shard_errors


@ENCODINGS
@pytest.mark.parametrize("step", [24, 1])
def test_file_above_one_memory_limit_waits_for_a_worker_whose_limit_is_unknown(settings, step):
    files, result = run_with_large_batches(step, 1, settings, inventory_delay_seconds=5.0)
    assert_published_without(result, files, [])
    assert not result.outcome.shard_errors


@ENCODINGS
def test_file_above_every_memory_limit_is_reported_without_trying_each_worker(settings):
    _, result = run_with_large_batches(1, 0, settings)
    assert result.outcome.is_input_error and "raise the limit" in result.outcome.reason
    assert result.seconds < 3


def run_without_large_worker(simulation, step, absence_seconds, settings):
    """A first retrain has the large worker. The second needs it for every file at a multiple of `step`."""
    workers = [WorkerSpec("small", memory_limit=10**9), WorkerSpec("large", memory_limit=2 * 10**9)]
    simulation.run_retrain(generate_files(24, 10_000_000), workers=workers, gate=False, **settings)
    files = generate_files(24, 10_000_000, seed=1)
    failure = SplitFailure(message="raise the limit", is_input_error=True, required_memory_limit=2 * 10**9)
    faults = LoadFailures(list(files)[::step], failure, ["small"])
    faults.is_alive = DeadWorkers(["large"], end=absence_seconds).is_alive
    return files, simulation.run_retrain(files, workers=workers, faults=faults, gate=False, **settings)


@ENCODINGS
@pytest.mark.parametrize("step", [2, 1])
def test_files_above_one_memory_limit_await_the_worker_with_a_higher_one(settings, step):
    files, result = run_without_large_worker(Simulation(), step, 30, settings)
    assert_published_without(result, files, [])


@ENCODINGS
def test_worker_with_a_higher_memory_limit_is_awaited_only_for_the_straggler_timeout(settings):
    simulation = Simulation()
    _, result = run_without_large_worker(simulation, 2, math.inf, settings)
    assert result.outcome.is_input_error and "raise the limit" in result.outcome.reason
    assert 0 < result.seconds - simulation.timing.straggler_timeout_seconds < 30


class LateLargeWorker(LoadFailures):
    """The worker `large` starts when round 1 opens. If `is_readable`, it alone can read `path`."""

    def __init__(self, path, failure, is_readable):
        super().__init__([path], failure, ["small"] if is_readable else None)
        self.round_numbers = []

    def observe_instruction(self, instruction, now):
        if isinstance(instruction, Broadcast):
            self.round_numbers.append(instruction.request.tag.round_number)

    def is_alive(self, worker, now):
        return worker != "large" or any(self.round_numbers)


@pytest.mark.parametrize("required_memory_limit", [2 * 10**9, 3 * 10**9, 0])
def test_invalid_file_is_profiled_only_once_it_becomes_readable(required_memory_limit):
    """With the limit 0, the file is corrupt."""
    files, is_readable = generate_files(24, 10_000_000), required_memory_limit == 2 * 10**9
    if is_readable:
        add_missing_cells(files, "shard-0000")
    workers = [WorkerSpec("small", memory_limit=10**9), WorkerSpec("large", memory_limit=2 * 10**9)]
    failure = SplitFailure(message="refused", is_input_error=True, required_memory_limit=required_memory_limit)
    faults = LateLargeWorker("shard-0000", failure, is_readable)
    result = Simulation().run_retrain(files, workers=workers, faults=faults, missing="indicator", timeout=300)
    assert_published_without(result, files, [] if is_readable else ["shard-0000"])
    assert ("x0=missing" in result.model.feature_names) == is_readable
    assert (0 in faults.round_numbers[faults.round_numbers.index(1) :]) == is_readable


def test_successful_read_clears_a_transient_failure_beside_a_refusal():
    small, large = Worker("small", "site", None), Worker("large", "site", None)
    readers = Readers([None], {})
    readers.add_failure(small, 0, SplitFailure(message="limit", is_input_error=True, required_memory_limit=10), 0.0)
    readers.add_failure(large, 0, SplitFailure(message="timeout", is_input_error=False), 1.0)
    readers.clear_failures(0)
    assert [readers.count_failures(worker, 0) for worker in (small, large)] == [1, 0]
    assert readers.find_error(0) == "limit"


def test_absent_worker_is_awaited_whatever_the_limits_of_the_others():
    """A present worker with the same limit may be in another site."""
    limits, workers = MemoryLimits(), {}
    for name, limit in {"retired": 3, "east": 2, "west": 2}.items():
        inventory = Inventory(
            retrain_id="id", assignment_number=1, worker=name, file_inventories=[], memory_limit=limit
        )
        workers[name] = Worker(name, name, None, is_connected=name != "retired", inventory=inventory)
        limits.record_worker(workers[name])
    assert [limits.find_awaited_limit(workers, 120, now) for now in (0, 119, 120)] == [3, 3, 0]
    workers["east"].is_connected = False
    assert [limits.find_awaited_limit(workers, 120, now) for now in (3600, 3720)] == [2, 0]


def test_older_snapshot_that_needs_the_absent_large_worker_stays_in_the_window():
    simulation = Simulation()
    workers = [WorkerSpec("small", memory_limit=10**9), WorkerSpec("large", memory_limit=2 * 10**9)]
    simulation.run_retrain(generate_files(4, 10_000_000), workers=workers, gate=False)
    files = generate_files(4, 10_000_000, seed=1)
    older = {f"old-{path}": rows for path, rows in generate_files(4, 10_000_000, seed=2).items()}
    failure = SplitFailure(message="raise the limit", is_input_error=True, required_memory_limit=2 * 10**9)
    faults = LoadFailures(older, failure, ["small"])
    faults.is_alive = DeadWorkers(["large"], end=30).is_alive
    result = simulation.run_retrain(files, older=[older], workers=workers, faults=faults, gate=False)
    assert result.outcome.state == "published" and len(result.model.older_snapshots) == 1, result.outcome.reason


def test_worker_that_leaves_before_it_has_stated_its_limit_is_awaited():
    limits = MemoryLimits()
    limits.record_departure("large")
    assert [limits.find_awaited_limit({}, 120, now) > 10**12 for now in (0, 120)] == [True, False]


def test_second_departure_of_a_worker_starts_a_new_wait():
    limits = MemoryLimits()
    for now in (0, 3600):
        limits.record_departure("large")
        assert limits.find_awaited_limit({}, 120, now)
