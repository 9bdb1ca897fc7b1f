"""The scheduler's invariants, checked on the messages that the leader sends. docs/design.md states them."""

from collections import Counter, defaultdict
from dataclasses import dataclass

from detnewton.training.retrain.instructions import Allocate, Broadcast
from detnewton.training.retrain.messages import Submission
from detnewton.training.scheduler.messages import TaskRole, WorkerProgress


@dataclass
class _Recall:
    attempt: int
    allocation_number: int
    """Of the first allocation that has it."""
    is_released: bool = False
    """Since the worker's last allocation and connection."""


class InvariantChecker:
    def __init__(self, machine, has_changing_disks):
        """Only with `has_changing_disks` may a primary cease to be a reader."""
        self._members = machine.members
        self._round = None
        self._covered = None, 0
        self._allocations = {}
        self._speculative_workers = defaultdict(set)
        self._primaries = {}
        self._handovers = _HandoverChecker(machine.members, has_changing_disks)

    def record_connection(self, name):
        self._handovers.record_connection(name)

    def record_message(self, message):
        if isinstance(message, WorkerProgress):
            self._handovers.record_report(message)
        elif isinstance(message, Submission):
            self._handovers.check_submission(message)

    def check_instruction(self, instruction):
        if (supervisor := self._members.supervisor) is None or supervisor.collector is None:
            return
        tag, covered_count = supervisor.collector.request.tag, supervisor.collector.is_covered.sum()
        assert tag != self._covered[0] or covered_count >= self._covered[1], "a request's coverage has shrunk"
        self._covered = tag, covered_count
        if isinstance(instruction, Broadcast):
            previous, self._round = (
                self._round,
                (tag.round_number, supervisor.layout_id, supervisor.is_included.tobytes()),
            )
            assert previous != self._round, "a round was reopened although its splits are unchanged"
        elif isinstance(instruction, Allocate):
            self._check_allocations(instruction.allocations)
            self._handovers.check_allocations(instruction.allocations, self._is_open(supervisor))

    def _check_allocations(self, allocations):
        layout_id, digest = allocations[0].layout_id, allocations[0].request_digest
        for allocation in allocations:
            old = self._allocations.get(allocation.worker)
            for task in old.tasks if old else ():
                if task.role is TaskRole.SPECULATIVE:
                    self._speculative_workers[old.request_digest, task.index].remove(old.worker)
                elif task.role.is_primary:
                    del self._primaries[old.layout_id, task.index]
        for allocation in allocations:
            self._allocations[name := allocation.worker] = allocation
            speculative_tasks = [task for task in allocation.tasks if task.role is TaskRole.SPECULATIVE]
            assert len(speculative_tasks) <= self._members.workers[name].thread_count, (
                f"{name} has too many speculative tasks"
            )
            if any(task.attempt == allocation.number for task in speculative_tasks):
                roles = {task.role for task in allocation.tasks}
                assert roles.isdisjoint((TaskRole.PRIMARY, TaskRole.DEFERRED, TaskRole.RECALLED)), f"{name} is not idle"
            for task in allocation.tasks:
                if task.role is TaskRole.SPECULATIVE:
                    self._speculative_workers[digest, task.index].add(name)
                    assert len(self._speculative_workers[digest, task.index]) <= 2, (
                        f"split {task.index} has 3 speculative tasks"
                    )
                elif task.role.is_primary:
                    assert self._primaries.setdefault((layout_id, task.index), name) == name, "a split has 2 primaries"

    def _is_open(self, supervisor):
        """The allocations of a request's start precede its broadcast."""
        tag = supervisor.collector.request.tag
        return self._round == (tag.round_number, supervisor.layout_id, supervisor.is_included.tobytes())


class _HandoverChecker:
    """The section "Handovers" of docs/design.md, and the bound on recalls."""

    def __init__(self, members, has_changing_disks):
        self._members, self._has_changing_disks = members, has_changing_disks
        self._layout_id = self._digest = None
        self._connection_counts = Counter()
        self._tasks = {}
        """By worker and split. In a later request, only the primaries and preloads remain."""
        self._recalls = defaultdict(dict)
        self._recall_connections = {}
        """By worker and split: `_connection_counts` at the last recall."""
        self._reports = {}
        self._answerable_splits = defaultdict(set)

    def record_connection(self, name):
        self._connection_counts[name] += 1
        for recall in self._recalls[name].values():
            recall.is_released = False

    def record_report(self, report):
        self._reports[report.worker] = report
        for index in report.released_splits if report.request_digest == self._digest else ():
            if recall := self._recalls[report.worker].get(index):
                recall.is_released |= report.allocation_number >= recall.allocation_number

    def check_submission(self, submission):
        collector = self._members.supervisor and self._members.supervisor.collector
        if collector and submission.tag == collector.request.tag and self._members.pilot is None:
            for contribution, part in zip(submission.contributions, submission.parts, strict=True):
                indices = set(part.indices.tolist()) - self._answerable_splits[contribution.worker]
                assert not indices, (
                    f"{contribution.worker} answered for {indices} without a primary or speculative task"
                )

    def check_allocations(self, allocations, is_open):
        if (layout_id := allocations[0].layout_id) != self._layout_id:
            self._layout_id, self._tasks, self._answerable_splits = layout_id, {}, defaultdict(set)
        if not is_open or allocations[0].request_digest != self._digest:
            self._digest, self._recalls, self._recall_connections = allocations[0].request_digest, defaultdict(dict), {}
        previous_tasks = self._tasks
        self._tasks = previous_tasks | {item.worker: {task.index: task for task in item.tasks} for item in allocations}
        removed, added = {}, {}
        for name in (allocation.worker for allocation in allocations):
            old, new = (_list_primary_attempts(tasks.get(name, {})) for tasks in (previous_tasks, self._tasks))
            removed |= {index: name for index, _ in old - new}
            added |= {index: name for index, _ in new - old}
            indices = (index for index, task in self._tasks[name].items() if task.role is not TaskRole.PRELOAD)
            self._answerable_splits[name].update(indices)
        for index in removed if is_open else ():
            self._check_removal(index, removed, added.get(index), previous_tasks)
        for allocation in allocations:
            self._update_recalls(allocation)
        for allocation in allocations:
            for task in allocation.tasks:
                if task.role is TaskRole.PRELOAD:
                    self._check_preload(allocation.worker, task.index, is_new=task.attempt == allocation.number)

    def _check_removal(self, index, removed, successor, previous_tasks):
        """`removed` has the previous primary of each split that this instruction takes."""
        supervisor, workers = self._members.supervisor, self._members.workers
        worker = workers[name := removed[index]]
        if not supervisor.is_included[index] or supervisor.scheduler.readers.count_failures(worker, index):
            return
        if self._has_changing_disks and not supervisor.scheduler.readers.is_reader(worker, index):
            return  # Its copy was rejected or deleted.
        assert successor not in (None, name), f"split {index} was taken from {name} without a successor"
        if (recall := self._recalls[name].get(index)) and recall.is_released:
            assert index in previous_tasks.get(successor, {}), f"{successor} got split {index} without a preload"
            return
        assert not worker.is_connected, f"split {index} was taken from {name} without a release of its recall"
        own_indices = [
            other
            for other, _ in _list_primary_attempts(self._tasks[successor])
            if other not in removed or workers[removed[other]].is_connected
        ]
        assert not supervisor.scheduler.is_uncovered[own_indices].any(), (
            f"{successor} got split {index} before its own splits were answered"
        )

    def _update_recalls(self, allocation):
        """The role of a covered split does not show whether it is still recalled."""
        previous, recalls = self._recalls[allocation.worker], {}
        for task in allocation.tasks:
            recall = previous.get(task.index)
            if recall and recall.attempt == task.attempt and task.role not in (TaskRole.PRIMARY, TaskRole.DEFERRED):
                recalls[task.index] = _Recall(task.attempt, recall.allocation_number)
            elif task.role is TaskRole.RECALLED:
                self._check_recall(allocation.worker, task.index)
                recalls[task.index] = _Recall(task.attempt, allocation.number)
        self._recalls[allocation.worker] = recalls

    def _check_recall(self, name, index):
        """A successor that also evaluates the split speculatively has only the SPECULATIVE task."""
        successors = self._find_workers(index, {TaskRole.PRELOAD}) or self._find_workers(index, {TaskRole.SPECULATIVE})
        assert successors, f"split {index} was recalled from {name} without a successor"
        counts, previous_counts = self._connection_counts, self._recall_connections.get((name, index), Counter())
        assert not previous_counts or any(counts[n] > max(previous_counts[n], 1) for n in (name, *successors)), (
            f"split {index} was recalled from {name} twice without a reconnection"
        )
        self._recall_connections[name, index] = counts.copy()
        if all(counts[successor] == 1 for successor in successors):
            byte_count = self._members.supervisor.table.byte_counts[index]
            unread_share = self._reports[name].unread_byte_counts.get(index, 0) / byte_count
            assert unread_share >= 0.75, f"split {index} was recalled from {name} at {unread_share=}"

    def _check_preload(self, name, index, is_new):
        assert self._find_workers(index, {TaskRole.PRELOAD}) == [name], f"split {index} has 2 successors"
        primaries = self._find_workers(index, {role for role in TaskRole if role.is_primary})
        assert primaries, f"{name} preloads split {index}, which has no primary"
        if is_new:
            primary, successor = self._members.workers[primaries[0]], self._members.workers[name]
            assert primary.is_leaving or not primary.is_connected or index in self._recalls[primary.name], (
                f"{name} preloads split {index}, which is neither recalled nor on a departing worker"
            )
            assert successor.is_connected and not successor.is_leaving, f"the successor {name} is departing"
            assert self._members.supervisor.scheduler.readers.is_reader(successor, index), (
                f"the successor {name} cannot read split {index}"
            )

    def _find_workers(self, index, roles):
        return [name for name, tasks in self._tasks.items() if index in tasks and tasks[index].role in roles]


def _list_primary_attempts(tasks):
    return {(index, task.attempt) for index, task in tasks.items() if task.role.is_primary}
