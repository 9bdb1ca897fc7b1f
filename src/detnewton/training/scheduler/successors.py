"""Chooses the workers that take over splits within a request. See journal/decisions/elastic-pool.md."""

import heapq
from collections.abc import Collection, Iterable, Iterator
from statistics import median

from detnewton.training.scheduler.readers import Readers, Volume
from detnewton.training.scheduler.workers import Worker

_MIN_UNREAD_SHARE = 0.75
"""Of a split that is recalled. A worker begins up to 16 reads at once, so few splits are wholly unread."""


class SuccessorChoice:
    """For one step. Each split goes to the reader that will be the first to run out of work."""

    def __init__(
        self, readers: Readers, byte_counts: list[float], workers: Collection[Worker], backlogs: dict[Worker, float]
    ) -> None:
        """`backlogs` has the candidates, each with the bytes that it must read first."""
        self._readers = readers
        self._byte_counts = byte_counts
        rates = [rate / worker.thread_count for worker in workers if (rate := worker.estimate_read_rate())]
        self._thread_rate = median(rates) if rates else None
        self._seconds = {worker: self._estimate_seconds(worker, count) for worker, count in backlogs.items()}
        self._free_byte_counts = {w: w.capacity - w.load - w.preload_byte_count for w in backlogs}
        self._heaps: dict[Volume, list[tuple[float, str, Worker]]] = {}

    def spread_splits(self, indices: Iterable[int]) -> Iterator[tuple[int, Worker]]:
        """Yield a successor for each split that a candidate can read and keep."""
        for index in sorted(indices, key=self._byte_counts.__getitem__, reverse=True):
            if successor := self._find_successor(index):
                self._add_split(successor, index)
                yield index, successor

    def balance_reads(self, primaries: Iterable[Worker], min_gain_seconds: float) -> Iterator[tuple[int, Worker]]:
        """Yield unread splits of the workers that would finish last, each with a successor that finishes it sooner."""
        heap = [(-self._estimate_seconds(w, w.unread_byte_count), w.name, w) for w in primaries if self._thread_rate]
        heapq.heapify(heap)
        recallable = {worker: iterate_recallable_splits(worker, self._byte_counts) for *_, worker in heap}
        while heap and -heap[0][0] > min_gain_seconds:
            negative_seconds, name, primary = heapq.heappop(heap)
            for index in recallable[primary]:
                if (successor := self._find_successor(index)) is None:
                    continue
                seconds = self._seconds[successor] + self._estimate_seconds(successor, self._byte_counts[index])
                if seconds + min_gain_seconds < -negative_seconds:
                    saved_seconds = self._estimate_seconds(primary, primary.unread_byte_counts[index])
                    heapq.heappush(heap, (negative_seconds + saved_seconds, name, primary))
                    self._add_split(successor, index)
                    yield index, successor
                    break

    def _estimate_seconds(self, worker: Worker, byte_count: float) -> float:
        return byte_count / (worker.estimate_read_rate() or (self._thread_rate or 1.0) * worker.thread_count)

    def _add_split(self, worker: Worker, index: int) -> None:
        self._seconds[worker] += self._estimate_seconds(worker, self._byte_counts[index])
        self._free_byte_counts[worker] -= self._byte_counts[index]

    def _find_successor(self, index: int) -> Worker | None:
        """A split with a failed read is left to the queue and to speculative tasks, which rank its readers by their
        failures.
        """
        volumes = () if index in self._readers.failures else self._readers.get_volumes(index)
        workers = filter(None, (self._find_first_reader(volume, self._byte_counts[index]) for volume in volumes))
        return min(workers, key=self._seconds.__getitem__, default=None)

    def _find_first_reader(self, volume: Volume, byte_count: float) -> Worker | None:
        if (heap := self._heaps.get(volume)) is None:
            candidates = filter(self._seconds.__contains__, volume.workers)
            heap = self._heaps[volume] = sorted((self._seconds[w], w.name, w) for w in candidates)
        while heap:
            seconds, name, worker = heap[0]
            if self._free_byte_counts[worker] < byte_count:
                heapq.heappop(heap)
            elif seconds != self._seconds[worker]:
                heapq.heapreplace(heap, (self._seconds[worker], name, worker))
            else:
                return worker
        return None


def iterate_recallable_splits(worker: Worker, byte_counts: list[float]) -> Iterator[int]:
    """Yield the primaries that it has hardly read, least read and latest first. A request recalls each only once."""
    shares = {index: count / byte_counts[index] for index, count in reversed(worker.unread_byte_counts.items())}
    for index in sorted(shares, key=shares.__getitem__, reverse=True):
        if shares[index] >= _MIN_UNREAD_SHARE and index not in worker.attempted_recalls:
            yield index
