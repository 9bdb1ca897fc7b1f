"""What the status reports about a pool under faults, on the virtual clock."""

import pytest

from detnewton.formats.reports import MoveCause, WorkerState
from detnewton.formats.settings import TimingSettings
from detnewton.training.retrain.progress import ProgressReporter
from detnewton.training.scheduler.holding import Holding
from detnewton.training.scheduler.messages import Inventory, SplitFailure
from detnewton.training.scheduler.workers import Worker
from tests.training.faults import DeadWorkers, LoadFailures, UnreachableWorkers
from tests.training.simulated_worker import FULL_SHARE_BYTES
from tests.training.warm_pool import NAMES, PATHS, VICTIM, assert_complete, run_undisturbed, run_warm


class DeathAfterAnswer(DeadWorkers):
    """The other sites' replies keep round 1 open until the leader has seen the disconnection."""

    def get_delays(self, worker, round_number):
        return [2.0 if round_number == 1 and worker in NAMES[8:] else 0.0]


def get_load_seconds():
    return run_undisturbed().summaries[0].timings["gather"]


def test_takeover_between_rounds_is_listed_once_in_the_next_round():
    result = run_warm(DeathAfterAnswer([VICTIM], start=get_load_seconds() + 1))
    assert_complete(result)
    (move,) = (move for summary in result.summaries for move in summary.moves)
    assert (move.worker, move.cause, move.round_number) == (VICTIM, MoveCause.DISCONNECTED, 2)
    assert move.byte_count == pytest.approx(FULL_SHARE_BYTES)
    assert result.summaries[1].moved_split_count == move.split_count
    assert result.moves == {move}


def test_frozen_site_delays_the_retrain_within_seconds_of_the_last_advance():
    delay_time, reason = run_warm(UnreachableWorkers(NAMES[:8], start=0.5), timeout=15).delays[0]
    assert delay_time < get_load_seconds() + 4
    assert "below 90%" in reason and "8 shards have only silent workers" in reason


def test_one_awaited_shard_is_named_in_the_singular():
    _, reason = run_warm(UnreachableWorkers(NAMES[3:5], round_number=2), reader_count=2).delays[0]
    assert "1 shard to report" in reason and "1 shard has only silent workers" in reason


def test_worker_whose_splits_are_excluded_is_still_failed_when_the_last_round_has_closed():
    failure = SplitFailure(message="I/O error", is_input_error=False)
    result = run_warm(LoadFailures(PATHS, failure, workers=[VICTIM]), reader_count=1)
    assert result.model.coverage < 1 and result.progress.reason == "committing"
    failed_workers = [item for item in result.progress.workers if item.state is WorkerState.FAILED]
    assert [(item.worker, item.error) for item in failed_workers] == [(VICTIM, "I/O error")]


@pytest.mark.parametrize(
    ("files", "is_input_error", "is_failed"), [(None, True, False), (None, False, True), ([], True, True)]
)
def test_input_error_in_listed_files_is_no_worker_failure(files, is_input_error, is_failed):
    worker = Worker("worker-0", "default", None)
    worker.is_connected, worker.holdings = True, [Holding(None, files)]
    worker.inventory = Inventory(
        retrain_id="id",
        assignment_number=1,
        worker=worker.name,
        file_inventories=["digest"],
        error="cause",
        is_input_error=is_input_error,
    )
    (activity,) = (
        ProgressReporter({worker.name: worker}, TimingSettings(), 0, 0).build_progress(None, None, [], 0).workers
    )
    assert (activity.state is WorkerState.FAILED, activity.error) == (is_failed, "cause")
