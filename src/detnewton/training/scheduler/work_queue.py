"""The splits that have no primary, and the choice of those that a worker gets next."""

import heapq
import math
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from itertools import islice
from statistics import median

import numpy as np

from detnewton.training.scheduler.readers import Readers, Volume
from detnewton.training.scheduler.workers import Worker

_CANDIDATE_COUNT = 16
"""A worker chooses among this many of its next splits."""
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
_FIRST_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.02, 1.0


class WorkQueue:
    def __init__(self, readers: Readers, workers: Collection[str]) -> None:
        self.is_queued = np.zeros(len(readers.table), bool)
        self.length = 0
        # An empty file takes time too.
        self.byte_counts: list[float] = np.maximum(readers.table.byte_counts, 1.0).tolist()
        self._readers = readers
        self._workers = workers
        self._retry_times: dict[int, float] = {}

    def add_splits(self, indices: Iterable[int]) -> None:
        """They are dealt so that each worker gets a cross-section of the paths, and all workers start with one.

        First come those without a second copy, and those of twice the median size or a quarter of a worker's share.
        Splits with several copies stay in path order, in which `_sort_by_backlog` balances their readers.
        """
        single, replicated = list[int](), list[int]()
        for index in sorted(indices):
            (replicated if len(self._readers.get_volumes(index)) > 1 else single).append(index)
        if not (indices := (_interleave_splits(single, len(self._workers)) + replicated)[::-1]):
            return
        byte_counts = self._readers.table.byte_counts[indices]
        self.is_queued[indices] = True
        self.length = int(np.count_nonzero(self.is_queued))
        large_byte_count = min(2 * median(byte_counts.tolist()), byte_counts.sum() / max(4 * len(self._workers), 1))
        volumes = list(map(self._readers.get_volumes, indices))
        for position in np.lexsort([np.maximum(byte_counts, large_byte_count), [len(v) < 2 for v in volumes]]).tolist():
            for volume in volumes[position]:
                volume.queue[indices[position]] = None

    def remove_split(self, index: int) -> None:
        self._retry_times.pop(index, None)
        if self.is_queued[index]:
            self.is_queued[index], self.length = False, self.length - 1
            for volume in self._readers.get_volumes(index):
                # `popitem` also drops the dictionary's trailing holes, which `reversed` would have to skip.
                if next(reversed(volume.queue)) == index:
                    volume.queue.popitem()
                else:
                    del volume.queue[index]

    def update_worker(self, worker: Worker) -> None:
        for volume in self._readers.update_worker(worker):
            volume.queue = dict.fromkeys(sorted(filter(self.is_queued.item, volume.list_splits()), reverse=True))

    def compute_retry_time(self, index: int) -> float:
        if (failures := self._readers.failures.get(index)) is None:
            return -math.inf
        # One reader's failure says little about the next, so only repeated failures add delay.
        delay = _FIRST_RETRY_SECONDS * math.exp2(min(failures.counts.total() - len(failures.counts), 10))
        return failures.last_time + min(delay, _MAX_RETRY_SECONDS)

    def retry_split(self, index: int) -> None:
        """Queue a split that has just failed, after a backoff."""
        self._retry_times[index] = self.compute_retry_time(index)

    def release_retries(self, now: float) -> None:
        if due := [index for index, time in self._retry_times.items() if time <= now]:
            self._retry_times = {index: time for index, time in self._retry_times.items() if time > now}
            self.add_splits(due)

    def estimate_shares(self, workers: Iterable[Worker]) -> dict[Worker, float]:
        """Return the queued bytes that each of `workers` gets if all threads read equally fast."""

        @cache
        def compute_thread_share(volume: Volume) -> float:
            byte_count = self._readers.table.byte_counts[volume.indices[self.is_queued[volume.indices]]].sum()
            copies = self._readers.get_volumes(next(reversed(volume.queue)))
            thread_count = sum(w.thread_count for copy in copies for w in copy.workers if w.is_responsive)
            return float(byte_count) / max(thread_count, 1)

        shares = dict.fromkeys(workers, 0.0)
        for worker in (worker for worker in shares if self.length and worker.is_responsive):
            volumes = self._readers.list_worker_volumes(worker)
            shares[worker] = worker.thread_count * sum(map(compute_thread_share, volumes))
        return shares

    def deal_splits(self, outstanding: dict[Worker, float], limit: float) -> dict[int, Worker]:
        """Remove and return splits, until each worker has `limit` bytes outstanding for each thread."""
        return _Deal(self, self._readers, outstanding).run(limit)


def _interleave_splits(indices: list[int], worker_count: int) -> list[int]:
    """Return the order of a Latin square: in turn, the workers each get one split of every run of `worker_count`.

    They start with different runs, and continue with distant ones, because the pilot fits the splits that load first.
    """
    worker_count = max(worker_count, 1)
    run_count = max(math.ceil(len(indices) / worker_count), 1)
    runs, positions = np.divmod(np.arange(len(indices)), worker_count)
    turns = (runs - positions * run_count // worker_count) % run_count
    return [indices[position] for position in np.lexsort([positions, turns * _GOLDEN_RATIO % 1]).tolist()]


class _Deal:
    """The worker with the fewest outstanding bytes chooses next. Nothing is sent yet, so a choice can be revised."""

    def __init__(self, queue: WorkQueue, readers: Readers, outstanding: dict[Worker, float]) -> None:
        self._queue = queue
        self._readers = readers
        self._outstanding = outstanding
        self._byte_counts = dict.fromkeys(outstanding, 0.0)
        self._volumes = {worker: readers.list_worker_volumes(worker) for worker in outstanding}
        self._recipients: dict[int, Worker] = {}
        self._exhausted_workers: set[Worker] = set()
        self._reader_heaps: dict[Volume, list[tuple[bool, float, str, Worker]]] = {}

    def run(self, limit: float) -> dict[int, Worker]:
        heap = [(self._compute_level(worker), worker.load, worker.name, worker) for worker in self._outstanding]
        heapq.heapify(heap)
        while heap and heap[0][0] < limit and self._queue.length:
            worker = heap[0][-1]
            if self._extend_share(worker):
                heapq.heapreplace(heap, (self._compute_level(worker), worker.load, worker.name, worker))
            else:
                heapq.heappop(heap)
        return self._recipients

    def _compute_level(self, worker: Worker) -> float:
        return (self._outstanding[worker] + self._byte_counts[worker]) / worker.thread_count

    def _extend_share(self, worker: Worker) -> bool:
        """Give it a queued split, or else one of this deal whose recipient can get another: an augmenting path."""
        sources: dict[Worker, tuple[Worker, int] | None] = {worker: None}
        pending = deque([worker])
        while pending:
            candidate = pending.popleft()
            if (index := self._choose_split(candidate)) is not None:
                self._queue.remove_split(index)
                step: tuple[Worker, int] | None = candidate, index
                while step is not None:
                    self._give_split(*step)
                    step = sources[step[0]]
                return True
            for index in (i for v in self._volumes[candidate] if not v.is_shared for i in v.list_splits()):
                other = self._recipients.get(index, candidate)
                if other not in sources and other not in self._exhausted_workers and self._may_take(candidate, index):
                    sources[other] = candidate, index
                    pending.append(other)
        self._exhausted_workers.update(sources)
        return False

    def _give_split(self, worker: Worker, index: int) -> None:
        if previous := self._recipients.pop(index, None):
            self._byte_counts[previous] -= self._queue.byte_counts[index]
        self._recipients[index] = worker
        self._byte_counts[worker] += self._queue.byte_counts[index]

    def _choose_split(self, worker: Worker) -> int | None:
        """Of its own copies, a worker takes the one whose other readers have the longest queues."""
        for volume in self._volumes[worker]:
            candidates: Iterable[int] = islice(reversed(volume.queue), _CANDIDATE_COUNT)
            if not volume.is_shared:
                candidates = self._sort_by_backlog(list(candidates))
            for index in candidates:
                if self._may_take(worker, index):
                    return index
        return None

    def _sort_by_backlog(self, indices: list[int]) -> Iterator[int]:
        """The first one is nearly always taken, so the others are sorted only on demand."""
        copies = map(self._readers.split_volumes.__getitem__, indices)
        backlogs = [len(item[0].queue) + len(item[-1].queue) if len(item) > 1 else math.inf for item in copies]
        if backlogs:
            yield indices[backlogs.index(max(backlogs))]
            yield from map(indices.__getitem__, sorted(range(len(indices)), key=backlogs.__getitem__, reverse=True)[1:])

    def _may_take(self, worker: Worker, index: int) -> bool:
        """A worker that has failed the split, is slow, leaving or full yields to a responsive reader that is not."""
        rank, readers = self._rank_reader(worker, index), self._readers
        if index in readers.failures:
            others = (other for other in readers.iterate_readers(index) if other.is_responsive) if any(rank) else ()
            return all(rank <= self._rank_reader(w, index) for w in others) and worker in readers.iterate_readers(index)
        best_readers = filter(None, map(self._find_best_reader, readers.get_volumes(index)))
        return not any(rank) or all(rank <= self._rank_reader(other, index) for other in best_readers)

    def _find_best_reader(self, volume: Volume) -> Worker | None:
        """Return the responsive one with the most room, and a slow one only if all are."""

        def build_entry(worker: Worker) -> tuple[bool, float, str, Worker]:
            return worker.is_slow or worker.is_leaving, -self._compute_room(worker), worker.name, worker

        if (heap := self._reader_heaps.get(volume)) is None:
            heap = self._reader_heaps[volume] = sorted(build_entry(w) for w in volume.workers if w.is_responsive)
        while heap and heap[0] != (entry := build_entry(heap[0][-1])):
            heapq.heapreplace(heap, entry)
        return heap[0][-1] if heap else None

    def _compute_room(self, worker: Worker) -> float:
        return worker.capacity - worker.load - self._byte_counts.get(worker, 0.0)

    def _rank_reader(self, worker: Worker, index: int) -> tuple[int, bool, bool]:
        is_full = self._compute_room(worker) < self._queue.byte_counts[index]
        return self._readers.count_failures(worker, index), worker.is_slow or worker.is_leaving, is_full
