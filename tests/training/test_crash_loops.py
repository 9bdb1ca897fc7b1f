"""A round's total wait for a worker with a higher memory limit ends, however often that worker restarts."""

import math

import pytest

from detnewton.training.retrain.instructions import Broadcast
from detnewton.training.retrain.silence import SilenceHistory
from detnewton.training.scheduler.messages import SplitFailure
from tests.training.bad_files import ENCODINGS, assert_published_without, generate_files
from tests.training.faults import LoadFailures
from tests.training.simulation import Simulation, WorkerSpec

WORKERS = [WorkerSpec("small", memory_limit=10**9), WorkerSpec("large", memory_limit=2 * 10**9)]
REFUSAL = SplitFailure(message="raise the limit", is_input_error=True, required_memory_limit=2 * 10**9)
TIMEOUT_SECONDS = 600


class CrashLoop(LoadFailures):
    """Until `end`, the worker `large` runs for `uptime_seconds` in each period, and finishes none of `paths`."""

    def __init__(self, paths, uptime_seconds=2, period_seconds=10, end=math.inf):
        super().__init__(paths, REFUSAL, ["small"])
        self._uptime_seconds, self._period_seconds, self._recovery_time = uptime_seconds, period_seconds, end

    def is_alive(self, worker, now):
        return worker != "large" or now >= self._recovery_time or now % self._period_seconds < self._uptime_seconds

    def is_hung(self, worker, path, now):
        return worker == "large" and path in self._paths and now < self._recovery_time


class CrashLoopWithYields(CrashLoop):
    def __init__(self, paths, simulation):
        super().__init__(paths)
        self._simulation, self._history, self._yield_time = simulation, SilenceHistory(), 20

    def should_fail_over(self, now):
        self._history.resume_times(members := self._simulation._machine.members)
        if now < self._yield_time:
            return False
        self._history.save_times(members)
        self._yield_time += 20
        return True


class RestartInEachRound(LoadFailures):
    """The worker `large` is absent for the first 100 s of rounds 2 and 3."""

    def __init__(self, paths):
        super().__init__(paths, REFUSAL, ["small"])
        self.start_times = {}

    def observe_instruction(self, instruction, now):
        if isinstance(instruction, Broadcast) and instruction.request.tag.round_number in (2, 3):
            self.start_times.setdefault(instruction.request.tag.round_number, now)

    def is_alive(self, worker, now):
        return worker != "large" or all(now >= start_time + 100 for start_time in self.start_times.values())


def run_retrain(simulation, files, faults, **settings):
    return simulation.run_retrain(
        files, workers=WORKERS, faults=faults, gate=False, timeout=TIMEOUT_SECONDS, **settings
    )


@ENCODINGS
@pytest.mark.parametrize("has_yields", [False, True])
def test_crash_loop_of_the_large_worker_ends_the_retrain(settings, has_yields):
    simulation, files = Simulation(), generate_files(8, 10_000_000)
    paths = list(files)[::2]
    faults = CrashLoopWithYields(paths, simulation) if has_yields else CrashLoop(paths)
    result = run_retrain(simulation, files, faults, **settings)
    assert result.outcome.is_input_error and "raise the limit" in result.outcome.reason
    assert 120 < result.seconds < 200


def test_crash_loop_of_the_large_worker_marks_the_older_snapshot_as_damaged():
    older = {f"old-{path}": rows for path, rows in generate_files(4, 10_000_000, seed=2).items()}
    result = run_retrain(Simulation(), generate_files(4, 10_000_000), CrashLoop(older), older=[older])
    assert list(result.outcome.damaged_snapshots.values()) == ["raise the limit"]


@ENCODINGS
def test_crash_loop_costs_only_the_large_file_if_the_coverage_allows_it(settings):
    files = generate_files(24, 10_000_000)
    result = run_retrain(Simulation(), files, CrashLoop(["shard-0000"]), **settings)
    assert_published_without(result, files, ["shard-0000"])


@pytest.mark.parametrize(("uptime_seconds", "period_seconds", "end"), [(2, 10, 130), (95, 100, 300)])
def test_uptime_of_the_large_worker_does_not_count_as_waiting(uptime_seconds, period_seconds, end):
    files = generate_files(8, 10_000_000)
    result = run_retrain(Simulation(), files, CrashLoop(list(files)[::2], uptime_seconds, period_seconds, end))
    assert_published_without(result, files, [])


def test_each_round_awaits_the_large_worker_for_the_whole_timeout():
    files = generate_files(8, 10_000_000)
    result = run_retrain(Simulation(), files, RestartInEachRound(list(files)[::2]))
    assert_published_without(result, files, [])
    assert result.seconds > 200
