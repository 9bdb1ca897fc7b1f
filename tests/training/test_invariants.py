"""The simulation's checker detects a scheduler that violates the rules for handovers."""

import pytest
from msgspec.structs import replace

from detnewton.training.scheduler.scheduler import Scheduler
from tests.training.elastic_pool import NAMES, PoolEvents, run_pool_retrain


def start_handover(scheduler, worker, index, _now):
    scheduler._start_handover(index, scheduler.workers[NAMES[1]])


def recall_split(scheduler, worker, index, now):
    start_handover(scheduler, worker, index, now)
    scheduler._recall_split(index)


def take_split(scheduler, worker, index, now):
    start_handover(scheduler, worker, index, now)
    scheduler._complete_handover(index, now)


def take_split_after_expired_release(scheduler, worker, index, now):
    (take_split if index in worker.attempted_recalls else recall_split)(scheduler, worker, index, now)


@pytest.mark.parametrize(
    ("apply_defect", "options", "message"),
    [
        (take_split, {}, "without a release of its recall"),
        (take_split, {"end": 0.9}, "before its own splits were answered"),
        (take_split_after_expired_release, {}, "without a release of its recall"),
        (start_handover, {}, "neither recalled nor on a departing worker"),
        (recall_split, {}, "twice without a reconnection"),
    ],
)
def test_checker_detects_an_invalid_handover(monkeypatch, apply_defect, options, message):
    schedule_splits, add_report = Scheduler.schedule_splits, Scheduler.add_report

    def schedule_with_defect(scheduler, now, **arguments):
        schedule_splits(scheduler, now, **arguments)
        if now >= 1 and not (worker := scheduler.workers[NAMES[0]]).recalls and not scheduler._changed_workers:
            apply_defect(scheduler, worker, list(worker.primaries)[-1], now)

    def ignore_releases(scheduler, worker, report, now):
        return add_report(scheduler, worker, replace(report, released_splits=[]), now)

    monkeypatch.setattr(Scheduler, "schedule_splits", schedule_with_defect)
    monkeypatch.setattr(Scheduler, "add_report", ignore_releases)
    with pytest.raises(AssertionError, match=message):
        run_pool_retrain(PoolEvents(NAMES[:1], **options))
