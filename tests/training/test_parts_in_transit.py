"""Parts that are announced long before they arrive, on the virtual clock."""

import copy
import math

import pytest

from detnewton.training.retrain.instructions import Allocate
from detnewton.training.retrain.messages import Submission, TransferStatus
from detnewton.training.scheduler import scheduler
from detnewton.training.scheduler.messages import TaskRole
from detnewton.training.scheduler.suspicion import RequestClock
from detnewton.training.scheduler.workers import Worker
from tests.training.datasets import create_pool
from tests.training.simulation import Faults, Simulation
from tests.training.warm_pool import HOURS, NAMES, VICTIM, assert_complete, run_first_hour

STATUS_SECONDS = 0.2


class QueuedParts(Faults):
    """The primary parts of some workers are in transit for a time. Those of `lost_names` then never arrive."""

    def __init__(self, transit_seconds, lost_names=()):
        self.transit_seconds, self.lost_names = transit_seconds, lost_names
        self.speculation_times = []
        self.max_task_count = 0
        self._task_counts = {}

    def observe_instruction(self, instruction, now):
        for allocation in instruction.allocations if isinstance(instruction, Allocate) else ():
            count = sum(task.role is TaskRole.SPECULATIVE for task in allocation.tasks)
            self._task_counts[allocation.worker] = count
            self.speculation_times += [now] * count
        self.max_task_count = max(self.max_task_count, sum(self._task_counts.values()))


class AnnouncingSimulation(Simulation):
    """It stands in for the leader's hub, which states the parts in transit at every interval."""

    def __init__(self):
        super().__init__(has_slow_new_pages=False)
        self.blobs, self.published = copy.copy(run_first_hour().blobs), run_first_hour().published
        self.announcement_times = {}
        self._end_times = {}

    def send_to_leader(self, process, message, is_repeat):
        seconds = self.faults.transit_seconds.get(process.spec.name)
        if not (seconds and isinstance(message, Submission)) or message.parts[0].is_speculative:
            super().send_to_leader(process, message, is_repeat)
        elif (key := (message.tag, *message.list_part_keys())) not in self._end_times:
            self.announcement_times[key], self._end_times[key] = self.now, self.now + seconds
            self._publish_status(message.tag, message.announce_parts(), self.now + seconds)
            if process.spec.name not in self.faults.lost_names:
                self.schedule_event(seconds - 1, lambda: Simulation.send_to_leader(self, process, message, False))

    def _publish_status(self, tag, announced, end_time):
        keys = [key for (part_tag, key), time in self._end_times.items() if part_tag == tag and self.now < time]
        if self._machine:
            self._machine.members.handle_transfer_status(TransferStatus(tag, announced, keys), self.now)
        if self.now < end_time:
            self.schedule_event(STATUS_SECONDS, lambda: self._publish_status(tag, [], end_time))


def run_retrain(faults):
    simulation = AnnouncingSimulation()
    result = simulation.run_retrain(HOURS[1], workers=create_pool(HOURS[1]), faults=faults)
    assert_complete(result)
    return simulation, result


@pytest.mark.parametrize("names", [[VICTIM], NAMES[::2], NAMES], ids=["one", "half", "all"])
def test_queued_part_is_awaited_and_causes_no_speculative_task(names):
    faults = QueuedParts({name: 40 + index for index, name in enumerate(names)})
    _, result = run_retrain(faults)
    assert faults.speculation_times == [] and result.delays == []
    assert all(summary.timings["gather"] > 39 and not summary.absent_shards for summary in result.summaries)


def test_splits_of_a_part_whose_transfer_has_failed_are_repeated_only_then():
    simulation, _ = run_retrain(faults := QueuedParts({VICTIM: 20}, lost_names=[VICTIM]))
    assert 20 <= faults.speculation_times[0] - min(simulation.announcement_times.values()) < 23


def test_long_speculative_parts_are_few_and_wait_for_the_primary_parts_in_transit(monkeypatch):
    monkeypatch.setattr(scheduler.Scheduler, "has_long_parts", property(lambda _: True, lambda *_: None), raising=False)
    monkeypatch.setattr(scheduler, "MAX_LONG_SPECULATIVE_PART_COUNT", 2)
    simulation, _ = run_retrain(faults := QueuedParts({VICTIM: 2, NAMES[0]: 30}, lost_names=[VICTIM]))
    announcement_time = min(time for (_, (name, _)), time in simulation.announcement_times.items() if name == NAMES[0])
    assert faults.speculation_times[0] >= announcement_time + 29 and faults.max_task_count == 2


@pytest.mark.parametrize(("unblocked_time", "is_late"), [(-math.inf, True), (0.5, True), (4.0, False)])
def test_worker_has_as_much_longer_as_it_waited_longer_for_the_vectors(unblocked_time, is_late):
    peers = [Worker(name, "site", None, answer_time=2.0, primaries={0: 1}, load=1.0) for name in "ab"]
    worker = Worker("late", "site", None, is_connected=True, has_open_primaries=True, unblocked_time=unblocked_time)
    RequestClock(10.0, 1.0, 0.0).classify_workers([*peers, worker], 5.0)
    assert worker.is_late == is_late
