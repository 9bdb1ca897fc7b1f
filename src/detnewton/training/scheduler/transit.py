"""The parts of one request that have been computed, and are on their way to the leader.

A part is computing, in transit or admitted. Only an admitted part covers its splits (P1, P3), but the splits of a part
in transit are not repeated: a queue on a link says nothing about the worker, and a repetition would lengthen the queue.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from detnewton.training.scheduler.workers import Worker

_PartKey = tuple[str, int]


class ComputedPart(NamedTuple):
    worker: Worker
    indices: np.ndarray
    """The indices of the part's splits."""
    is_speculative: bool


class PartsInTransit:
    def __init__(self, split_count: int) -> None:
        self.is_in_transit = np.zeros(split_count, bool)
        """By split."""
        self.announced_parts: dict[_PartKey, ComputedPart] = {}
        """By worker and part number, also while a part's transfer has stalled."""
        self.moving_parts: dict[_PartKey, ComputedPart] = {}
        """The items of `announced_parts` that are in transit."""

    def set_moving_parts(self, keys: Iterable[_PartKey]) -> np.ndarray:
        """Replace `moving_parts`. Return the splits whose `is_in_transit` has changed."""
        parts = {key: self.announced_parts[key] for key in keys if key in self.announced_parts}
        if parts.keys() == self.moving_parts.keys():
            return np.zeros(0, np.intp)
        was_in_transit = self.is_in_transit
        self.moving_parts, self.is_in_transit = parts, np.zeros(len(was_in_transit), bool)
        for part in parts.values():
            self.is_in_transit[part.indices] = True
        return np.flatnonzero(self.is_in_transit != was_in_transit)
