"""A pool under faults, on the virtual clock: 24 workers in 3 sites, each with the times of 2.5M x 400."""

import itertools
from dataclasses import replace
from functools import partial

import pytest

from detnewton.formats.reports import MoveCause, RetrainState, WorkerState
from detnewton.training.retrain.instructions import Allocate
from detnewton.training.scheduler.messages import SplitFailure
from tests.training.datasets import assert_optimal, create_pool, generate_large_hour
from tests.training.faults import (
    DELAY_SECONDS,
    DeadWorkers,
    LateReplies,
    LoadFailures,
    RandomStragglers,
    SlowMachines,
    UnevenMachines,
    UnreachableWorkers,
    make_unusual,
)
from tests.training.limits import check_limit, expect_exceeded_limit
from tests.training.simulated_worker import FULL_SHARE_BYTES, MEMORY_PER_FILE_BYTE
from tests.training.simulation import Simulation, compute_model_gap
from tests.training.warm_pool import HOURS, NAMES, PATHS, VICTIM, assert_complete, run_undisturbed, run_warm


@pytest.fixture(params=[False, True], ids=["fast-pages", "slow-pages"])
def has_slow_new_pages(request):
    return request.param


@pytest.fixture(name="run_warm")
def bind_run_warm(has_slow_new_pages):
    return partial(run_warm, has_slow_new_pages=has_slow_new_pages)


@pytest.fixture(name="run_undisturbed")
def bind_run_undisturbed(has_slow_new_pages):
    return partial(run_undisturbed, has_slow_new_pages=has_slow_new_pages)


def expect_exceeded_limit_with_slow_pages(reason):
    return pytest.mark.parametrize(
        "has_slow_new_pages", [False, pytest.param(True, marks=expect_exceeded_limit(reason))]
    )


def test_an_undisturbed_pool_reads_each_byte_once_and_moves_nothing(run_undisturbed):
    result = run_undisturbed()
    assert_complete(result)
    assert not result.moves and not result.delays and not result.rejections
    assert sum(result.count_read_bytes().values()) == pytest.approx(24 * FULL_SHARE_BYTES)
    assert (result.model.label, result.model.row_count) == ("label", sum(len(r.labels) for r in HOURS[1].values()))


@pytest.mark.parametrize(("reader_count", "limit"), [(None, 1.25), (2, 1.5)])
@pytest.mark.parametrize(
    ("create_faults", "cause"),
    [
        (lambda _: SlowMachines([VICTIM], disk=6), MoveCause.SLOW),
        (lambda _: SlowMachines([VICTIM], cpu=20), MoveCause.SLOW),
        (lambda _: UnreachableWorkers([VICTIM], start=1.5), MoveCause.SILENT),
        (lambda _: UnreachableWorkers([VICTIM], start=3.3), MoveCause.SILENT),
        (lambda last_round: DeadWorkers([VICTIM], start=0.1, round_number=last_round), MoveCause.DISCONNECTED),
    ],
    ids=["disk", "cpu", "cut-off", "cut-off-late", "killed"],
)
def test_one_faulty_machine_costs_no_data_and_little_time(
    run_warm, run_undisturbed, reader_count, limit, create_faults, cause
):
    undisturbed = run_undisturbed(reader_count)
    result = run_warm(create_faults(undisturbed.model.round_count), reader_count)
    assert_complete(result)
    assert result.seconds <= limit * undisturbed.seconds
    assert cause in {move.cause for move in result.moves if move.worker == VICTIM}
    assert sum(summary.moved_split_count for summary in result.summaries) == sum(m.split_count for m in result.moves)


@pytest.mark.parametrize("seed", range(3))
def test_machines_of_varying_speed_read_nothing_twice_except_for_speculative_tasks(run_warm, seed, monkeypatch):
    result = run_warm(UnevenMachines(seed))
    assert_complete(result)
    extra_byte_count = sum(result.count_read_bytes().values()) - 24 * FULL_SHARE_BYTES
    assert extra_byte_count <= sum(move.byte_count for move in result.moves)
    assert not any(summary.reopen_count for summary in result.summaries)
    monkeypatch.setattr("detnewton.training.scheduler.suspicion.SPECULATION_DELAY_SECONDS", 1e9)
    without_speculative_tasks = run_warm(UnevenMachines(seed))
    assert sum(without_speculative_tasks.count_read_bytes().values()) == pytest.approx(24 * FULL_SHARE_BYTES)
    assert result.seconds <= 1.05 * without_speculative_tasks.seconds


REPEATED_READS = expect_exceeded_limit("speculative tasks read over 1% of the data again, or splits move after round 1")


@pytest.mark.parametrize(
    ("has_slow_new_pages", "seed"),
    [
        pytest.param(*case, marks=() if case in [(False, 1), (True, 0)] else REPEATED_READS)
        for case in itertools.product([False, True], range(3))
    ],
)
def test_machines_of_varying_speed_load_each_split_about_once(run_warm, seed):
    assert_complete(result := run_warm(UnevenMachines(seed)))
    check_limit(sum(result.count_read_bytes().values()), 1.01 * 24 * FULL_SHARE_BYTES)
    check_limit(max((move.round_number for move in result.moves), default=1), 1)


def test_a_fast_worker_steals_no_more_than_its_memory_holds(run_warm):
    limit = 1.1 * FULL_SHARE_BYTES * MEMORY_PER_FILE_BYTE
    pool = [replace(worker, memory_limit=limit) for worker in create_pool(HOURS[1])]
    fast_machine = SlowMachines([VICTIM], disk=0.4, cpu=0.4)
    assert run_warm(fast_machine).count_read_bytes()[VICTIM] > 1.2 * FULL_SHARE_BYTES
    assert run_warm(fast_machine, workers=pool).count_read_bytes()[VICTIM] <= 1.1 * FULL_SHARE_BYTES


def test_slow_workers_with_unusual_data_cost_little_time(run_warm):
    files, slow_workers = make_unusual(HOURS[1], PATHS[:2]), [NAMES[0], NAMES[8]]
    result = run_warm(SlowMachines(slow_workers, disk=20, cpu=20), 2, files, gate=False)
    assert_complete(result, files)
    assert result.seconds <= 1.5 * run_warm(None, 2, files, gate=False).seconds


@expect_exceeded_limit_with_slow_pages("the retrain takes 17 s, or 26 s if the repeat is late")
@pytest.mark.parametrize("is_repeat_late", [False, True])
def test_a_late_reply_gets_a_speculative_task_only_if_its_repeat_is_late_too(run_warm, is_repeat_late):
    faults = RandomStragglers(NAMES, 0.02, seed=0)
    if not is_repeat_late:
        faults.get_repeat_delays = lambda worker, round_number: [0.0]
    assert_complete(result := run_warm(faults))
    assert bool(result.moves) == is_repeat_late
    assert all(faults.get_delays(move.worker, move.round_number) == [DELAY_SECONDS] for move in result.moves)
    check_limit(result.seconds, DELAY_SECONDS / 4)


@expect_exceeded_limit("a worker whose repeat is late too gets speculative tasks")
def test_a_late_reply_moves_nothing(run_warm):
    assert_complete(result := run_warm(RandomStragglers(NAMES, 0.02, seed=0)))
    check_limit(len(result.moves), 0)


def test_a_worker_whose_replies_are_always_late_loses_its_splits_once_they_are_awaited(run_warm):
    result = run_warm(LateReplies([VICTIM]))
    assert_complete(result)
    assert result.seconds < DELAY_SECONDS / 2


def test_the_time_follows_the_capacity(run_warm, run_undisturbed):
    pool = create_pool(HOURS[1])
    reduced = run_warm(DeadWorkers(NAMES[::3]))
    doubled = run_warm(workers=[*pool, *(replace(worker, name=f"{worker.name}-new") for worker in pool)])
    assert_complete(reduced)
    assert_complete(doubled)
    assert 1.3 < reduced.seconds / run_undisturbed().seconds < 1.7
    assert doubled.seconds / run_undisturbed().seconds < 0.65


def test_workers_that_join_during_the_load_take_a_share(run_warm, run_undisturbed):
    result = run_warm(DeadWorkers([name for index, name in enumerate(NAMES) if index % 8 >= 2], end=1.0))
    assert_complete(result)
    assert result.seconds < 1.5 * run_undisturbed().seconds


def test_a_site_that_reconnects_keeps_its_splits(run_warm):
    result = run_warm(DeadWorkers(NAMES[:7], start=1.0, end=2.0))
    assert_complete(result)
    assert MoveCause.DISCONNECTED not in {move.cause for move in result.moves}


def test_a_window_reads_only_its_new_hour_and_decays_the_others():
    hours = [generate_large_hour(hour, worker_count=6, hour_bytes=FULL_SHARE_BYTES // 4) for hour in range(5)]
    simulation, options = Simulation(), {"workers": create_pool(hours[0]), "half_life": 2.0}
    simulation.run_retrain(hours[3], older=hours[2::-1], **options)
    result = simulation.run_retrain(hours[4], older=hours[3:0:-1], **options)
    assert result.outcome.state is RetrainState.PUBLISHED
    assert compute_model_gap(result.model, hours[4], hours[3:0:-1]) <= 1e-8
    assert max(result.count_read_bytes().values()) <= 1.2 * FULL_SHARE_BYTES / 4
    assert (result.model.window, len(result.summaries[-1].shards)) == (4, 24)


def test_a_split_counts_once_if_its_primary_is_briefly_unreachable(run_warm, run_undisturbed):
    assert_complete(result := run_warm(UnreachableWorkers([VICTIM], start=1.5, end=4.0)))
    assert result.model.row_count == run_undisturbed().model.row_count


@pytest.mark.parametrize("has_slow_new_pages", [False])  # With slow pages, no speculative task has started at `end`.
def test_a_split_counts_once_if_its_primary_answers_after_its_speculative_task(run_warm, run_undisturbed):
    result = run_warm(UnreachableWorkers([VICTIM], start=1.5, end=5.4))
    assert_complete(result)
    assert [move.worker for move in result.moves] == [VICTIM]
    assert sum(result.count_read_bytes().values()) > 24.1 * FULL_SHARE_BYTES
    assert result.model.row_count == run_undisturbed().model.row_count


def test_a_leader_failure_in_the_middle_of_a_move_loses_nothing(run_warm):
    class FailoverAfterMove(DeadWorkers):
        move_count = 0

        def observe_instruction(self, instruction, now):
            super().observe_instruction(instruction, now)
            self.move_count += isinstance(instruction, Allocate) and now > self._start

        def should_fail_over(self, now):
            self.move_count += (is_due := self.move_count == 1)
            return is_due

    result = run_warm(FailoverAfterMove([VICTIM], start=0.1, round_number=2))
    assert_complete(result)
    assert len({summary.epoch for summary in result.summaries}) == 2
    assert sum(result.count_read_bytes().values()) < 26 * FULL_SHARE_BYTES


def test_a_corrupt_copy_is_replaced_by_the_other(run_warm):
    failure = SplitFailure(message="checksum mismatch", is_input_error=True)
    result = run_warm(LoadFailures(PATHS, failure, workers=[VICTIM]), reader_count=2)
    assert_complete(result)
    assert sum(count for name, count in result.count_read_bytes().items() if name != VICTIM) >= 23.99 * FULL_SHARE_BYTES
    assert not result.outcome.shard_errors


def test_a_file_that_no_worker_can_read_is_declared_with_its_cause(run_warm):
    files = {f"{rows.site}/{path}": rows for path, rows in HOURS[1].items()}
    path = next(iter(files))
    result = run_warm(
        LoadFailures([path], SplitFailure(message="column 'x1' has a null", is_input_error=True)), None, files
    )
    assert_optimal(result, files)
    assert (result.model.missing_shards, result.outcome.shard_errors) == ([path], {path: "column 'x1' has a null"})
    assert result.model.coverage == pytest.approx(23 / 24)


@expect_exceeded_limit_with_slow_pages("the delay is reported after 13.5 s")
def test_data_whose_readers_are_all_lost_follows_the_coverage_rule(run_warm):
    one_file = run_warm(DeadWorkers(NAMES[3:5]), reader_count=2)
    assert_optimal(one_file, HOURS[1])
    assert one_file.model.coverage == pytest.approx(23 / 24)
    one_site = run_warm(DeadWorkers(NAMES[:8], end=100))
    assert_complete(one_site)
    assert one_site.seconds > 100
    delay_time, reason = one_site.delays[0]
    assert "8 shards have no usable worker" in reason
    check_limit(delay_time, 6)


@expect_exceeded_limit_with_slow_pages("the workers have loaded less than 40% after 2.5 s")
def test_progress_shows_each_workers_state(run_warm):
    progress = run_warm(UnreachableWorkers([VICTIM], start=0.5), timeout=2.5).progress
    states = {activity.worker: activity.state for activity in progress.workers}
    assert states == dict.fromkeys(NAMES, WorkerState.WORKING) | {VICTIM: WorkerState.SILENT}
    byte_counts = [item.completed_share * item.byte_count for item in progress.workers if item.worker != VICTIM]
    assert all(0 < byte_count / FULL_SHARE_BYTES < 0.7 for byte_count in byte_counts)
    check_limit(FULL_SHARE_BYTES - min(byte_counts), 0.6 * FULL_SHARE_BYTES)
    (move,) = run_warm(UnreachableWorkers([VICTIM], start=0.5), timeout=5.5).progress.moves
    assert (move.worker, move.byte_count, move.cause) == (VICTIM, FULL_SHARE_BYTES / 2, MoveCause.SILENT)


@pytest.mark.parametrize("has_slow_new_pages", [False])
def test_a_worker_that_is_silent_and_then_disconnects_is_reported_as_disconnected(run_warm):
    class SilentThenDead(UnreachableWorkers):
        def is_alive(self, worker, now):
            return worker != VICTIM or now < 5.4

    (silent_move,) = run_warm(SilentThenDead([VICTIM], start=0.5), timeout=5.3).progress.moves
    assert (silent_move.worker, silent_move.cause) == (VICTIM, MoveCause.SILENT)
    result = run_warm(SilentThenDead([VICTIM], start=0.5))
    assert [move.cause for move in result.summaries[0].moves if move.worker == VICTIM] == [MoveCause.DISCONNECTED]


@expect_exceeded_limit("speculative tasks start only when another worker is idle")
def test_the_whole_share_of_a_silent_worker_moves_within_two_seconds(run_warm):
    moves = run_warm(UnreachableWorkers([VICTIM], start=0.5), timeout=2.5).progress.moves
    check_limit(FULL_SHARE_BYTES - sum(move.byte_count for move in moves), 0)
    assert [(move.worker, move.byte_count, move.recipient_count) for move in moves] == [(VICTIM, FULL_SHARE_BYTES, 7)]
