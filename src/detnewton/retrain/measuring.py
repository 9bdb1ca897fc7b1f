"""Which splits the coordinator should measure: those whose unknown size may keep a round from reaching its coverage."""

import numpy as np

from detnewton.formats.splits import Split, SplitSize
from detnewton.retrain.split_table import SplitTable

_RETRY_SECONDS = 5.0


class MeasurementQueue:
    def __init__(self, table: SplitTable) -> None:
        self._table = table
        self._queued: set[int] = set()
        self._request_times: dict[int, float] = {}
        self._attempted: set[int] = set()

    def add_splits(self, mask: np.ndarray, now: float) -> None:
        for index in self._find_measurable(mask):
            if now >= self._request_times.get(index, -np.inf) + _RETRY_SECONDS:
                self._queued.add(index)

    def take_splits(self) -> dict[int, Split]:
        indices, self._queued = sorted(self._queued), set()
        self._request_times |= dict.fromkeys(indices, np.inf)
        return {index: self._table.get_split(index) for index in indices}

    def set_sizes(self, sizes: dict[int, SplitSize], now: float) -> None:
        for index, size in sizes.items():
            if self._table.records[index].summary is None:
                self._table.set_size(index, size)
            self._request_times[index] = now
        self._attempted.update(sizes)

    def has_unattempted(self, mask: np.ndarray) -> bool:
        return not self._attempted.issuperset(self._find_measurable(mask))

    def _find_measurable(self, mask: np.ndarray) -> list[int]:
        table = self._table
        indices = np.flatnonzero(mask & np.isnan(table.columns.sizes).any(axis=0)).tolist()
        shard_indices = (table.records[index].shard_index for index in indices)
        return [
            i
            for i, s in zip(indices, shard_indices, strict=True)
            if table.shards[s].is_listed and not table.is_exact[s]
        ]
