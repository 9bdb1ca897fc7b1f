"""The scheduler's invariants, checked on the messages that the leader sends. docs/design.md states them."""

from collections import defaultdict

from detnewton.retrain.instructions import Allocate, Broadcast
from detnewton.scheduler.messages import TaskRole, WorkerProgress


class InvariantChecker:
    def __init__(self, machine):
        self._members = machine.members
        self._round = None
        self._covered = None, 0
        self._allocations = {}
        self._backup_workers = defaultdict(set)
        self._primaries = {}
        self._released_splits = set()

    def record_message(self, message):
        if isinstance(message, WorkerProgress):
            self._released_splits.update((message.request_digest, message.worker, i) for i in message.released_splits)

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
            self._check_allocations(instruction.allocations, supervisor)

    def _check_allocations(self, allocations, supervisor):
        layout_id, digest = allocations[0].layout_id, allocations[0].request_digest
        for allocation in allocations:
            old = self._allocations.get(allocation.worker)
            attempts = {(task.index, task.attempt) for task in allocation.tasks}
            for task in old.tasks if old else ():
                if task.role is TaskRole.BACKUP:
                    self._backup_workers[old.request_digest, task.index].remove(old.worker)
                    continue
                if task.role is TaskRole.PRELOAD:
                    continue
                del self._primaries[old.layout_id, task.index]
                if (task.index, task.attempt) not in attempts and self._is_open(supervisor):
                    worker = self._members.workers[old.worker]
                    has_failed = supervisor.scheduler.readers.count_failures(worker, task.index)
                    is_released = (digest, old.worker, task.index) in self._released_splits
                    is_settled = not supervisor.scheduler.is_uncovered[task.index]
                    assert has_failed or is_settled or is_released or not worker.is_connected, (
                        f"split {task.index} was taken from {old.worker} in a request"
                    )
        for allocation in allocations:
            self._allocations[name := allocation.worker] = allocation
            backups = [task for task in allocation.tasks if task.role is TaskRole.BACKUP]
            assert len(backups) <= self._members.workers[name].thread_count, f"{name} has too many backups"
            if any(task.attempt == allocation.number for task in backups):
                roles = {task.role for task in allocation.tasks}
                assert roles.isdisjoint((TaskRole.PRIMARY, TaskRole.DEFERRED, TaskRole.RECALLED)), f"{name} is not idle"
            for task in allocation.tasks:
                if task.role is TaskRole.BACKUP:
                    self._backup_workers[digest, task.index].add(name)
                    assert len(self._backup_workers[digest, task.index]) <= 2, f"split {task.index} has 3 backups"
                elif task.role is not TaskRole.PRELOAD:
                    assert self._primaries.setdefault((layout_id, task.index), name) == name, "a split has 2 primaries"

    def _is_open(self, supervisor):
        """The allocations of a request's start precede its broadcast."""
        tag = supervisor.collector.request.tag
        return self._round == (tag.round_number, supervisor.layout_id, supervisor.is_included.tobytes())
