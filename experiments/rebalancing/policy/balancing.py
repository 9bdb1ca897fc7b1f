"""A local search that moves splits from the workers that would finish last to those that would finish first."""

import heapq
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

import numpy as np

_MAX_COST_RATIO = 4.0
"""A move may cost the recipient at most this multiple of what it saves the owner, so cached splits stay."""
_STREAMING_FACTOR = 5.0
"""A split that does not fit in memory is read again in each of about this many rounds."""


@dataclass
class Balancer:
    """Arrays are indexed by worker. Where files have few readers, recipients pass on their own unfinished splits."""

    finish_times: np.ndarray
    slowness: np.ndarray
    get_readers: Callable[[int], np.ndarray]
    """The workers that may take a split. Equal sets should be one object."""
    get_holders: Callable[[int], Collection[int]]
    """The workers that need not load a split."""
    list_movable_splits: Callable[[int], list[int]]
    """A worker's unfinished splits, in the order in which it would process them."""
    byte_counts: np.ndarray
    compute_cost: float
    load_cost: float
    """`compute_cost` and `load_cost` are the time for one byte at a slowness of 1."""
    free_byte_counts: np.ndarray | None = None
    """The bytes of further splits that fit in memory, if that is limited."""
    owners: dict[int, int] = field(default_factory=dict)
    """The result: the new owner of each split that was assigned or moved."""
    _stacks: dict[int, dict[tuple[int, bool], list[int]]] = field(default_factory=dict)

    def assign_split(self, split: int) -> None:
        """Give a split that has readers, but no owner, to the one that would finish it first."""
        self._assign_split(split, *self._find_recipient(split))

    def offload_workers(self, workers: Iterable[int], target_time: float) -> None:
        """Move splits until `workers` and their recipients finish by `target_time`, or no move helps."""
        heap = [(-float(self.finish_times[worker]), worker) for worker in workers]
        heapq.heapify(heap)
        while heap and -heap[0][0] > target_time:
            negative_time, worker = heapq.heappop(heap)
            if -negative_time == self.finish_times[worker] and (recipient := self._move_split(worker)) is not None:
                for changed in (worker, recipient):
                    heapq.heappush(heap, (-float(self.finish_times[changed]), changed))

    def _move_split(self, owner: int) -> int | None:
        finish_time, options = float(self.finish_times[owner]), []
        for key, stack in self._get_stacks(owner).items():
            if stack and len(self.get_readers(stack[-1])):
                recipient, recipient_time = self._find_recipient(stack[-1])
                cost = self.byte_counts[stack[-1]] * (self.compute_cost + self.load_cost * (not key[1]))
                saving = min(finish_time, self.slowness[owner] * cost)
                is_economical = recipient_time - self.finish_times[recipient] <= _MAX_COST_RATIO * saving
                if recipient_time < finish_time - 0.1 * saving and saving > 0 and is_economical:
                    options.append(
                        (max(recipient_time, finish_time - saving), recipient_time, recipient, saving, stack)
                    )
        if not options:
            return None
        _, recipient_time, recipient, saving, stack = min(options)
        self.finish_times[owner] -= saving
        self._assign_split(stack.pop(), recipient, recipient_time)
        return recipient

    def _find_recipient(self, split: int) -> tuple[int, float]:
        readers = self.get_readers(split)
        costs = np.full(len(readers), self.compute_cost + self.load_cost)
        for holder in self.get_holders(split):
            costs[readers == holder] = self.compute_cost
        if self.free_byte_counts is not None:
            costs[self.free_byte_counts[readers] < self.byte_counts[split]] = _STREAMING_FACTOR * self.load_cost
        times = self.finish_times[readers] + self.byte_counts[split] * self.slowness[readers] * costs
        best = times.argmin()
        return int(readers[best]), float(times[best])

    def _assign_split(self, split: int, worker: int, finish_time: float) -> None:
        self._get_stacks(worker)[self._classify_split(split, worker)].append(split)
        if self.free_byte_counts is not None:
            self.free_byte_counts[worker] -= self.byte_counts[split]
        self.owners[split], self.finish_times[worker] = worker, finish_time

    def _get_stacks(self, worker: int) -> dict[tuple[int, bool], list[int]]:
        """Return the worker's movable splits by class. Only the last of each class is a candidate for a move."""
        if worker not in self._stacks:
            self._stacks[worker] = defaultdict(list)
            for split in self.list_movable_splits(worker):
                self._stacks[worker][self._classify_split(split, worker)].append(split)
        return self._stacks[worker]

    def _classify_split(self, split: int, worker: int) -> tuple[int, bool]:
        return id(self.get_readers(split)), worker in self.get_holders(split)


def equalize_loads(
    owners: dict[int, int], groups: list[np.ndarray], byte_counts: np.ndarray, slowness: np.ndarray, target_time: float
) -> None:
    """Change `owners` along augmenting paths, which offload a worker even if all the readers of its splits are full."""
    splits: dict[int, list[int]] = defaultdict(list)
    loads = np.zeros(len(slowness))
    for split, worker in owners.items():
        splits[worker].append(split)
        loads[worker] += byte_counts[split]

    def find_path(source: int) -> list[tuple[int, int]]:
        """Return (split, recipient) pairs after which each of their workers has less time than `source` has now."""
        free_capacities = (1 - 1e-2) * loads[source] * slowness[source] / slowness - loads
        paths: dict[int, list[tuple[int, int]]] = {source: []}
        queue, visited_groups = deque([source]), set()
        while queue:
            path = paths[worker := queue.popleft()]
            excess = (byte_counts[path[-1][0]] if path else 0.0) - free_capacities[worker]
            if excess <= 0:
                return path
            for split in splits[worker]:
                if byte_counts[split] >= excess and id(groups[split]) not in visited_groups:
                    visited_groups.add(id(groups[split]))
                    for reader in (reader for reader in groups[split].tolist() if reader not in paths):
                        paths[reader] = [*path, (split, reader)]
                        queue.append(reader)
        return []

    while (times := loads * slowness).max() > target_time and (path := find_path(int(times.argmax()))):
        for split, recipient in path:
            splits[owners[split]].remove(split)
            splits[recipient].append(split)
            loads[[owners[split], recipient]] += -byte_counts[split], byte_counts[split]
            owners[split] = recipient
