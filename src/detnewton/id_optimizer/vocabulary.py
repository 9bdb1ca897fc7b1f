"""The ids that have a coefficient in one retrain."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np


class FieldCoefficients(NamedTuple):
    keys: np.ndarray
    """uint64, strictly increasing."""
    coefficients: np.ndarray
    """float32."""


class Vocabulary(NamedTuple):
    """Its blob is little-endian 64-bit integers: the length of `bounds`, `bounds`, then `keys`."""

    bounds: np.ndarray
    """Field `f` has the indices from `bounds[f]` to `bounds[f + 1]`."""
    keys: np.ndarray
    """uint64, strictly increasing within each field."""

    @classmethod
    def from_fields(cls, field_keys: Sequence[np.ndarray]) -> Self:
        return cls(np.cumsum([0, *map(len, field_keys)]), np.concatenate(field_keys))

    @classmethod
    def from_bytes(cls, content: bytes) -> Self:
        words = np.frombuffer(content, np.int64)
        return cls(words[1 : 1 + words[0]], words[1 + words[0] :].view(np.uint64))

    def list_arrays(self) -> list[np.ndarray]:
        """Return the parts of the blob."""
        return [np.array([len(self.bounds)]), self.bounds, self.keys]

    def get_range(self, field: int) -> slice:
        return slice(int(self.bounds[field]), int(self.bounds[field + 1]))


def select_frequent_ids(field_counts: Sequence[np.ndarray], max_ids: int) -> list[np.ndarray | slice]:
    """Return each field's selection of the `max_ids` largest counts. Ties keep earlier fields and smaller keys."""
    if (excess_count := sum(map(len, field_counts)) - max_ids) <= 0:
        return [slice(None)] * len(field_counts)
    counts = np.concatenate(field_counts)
    threshold = np.partition(counts, excess_count)[excess_count]
    is_kept = counts > threshold
    is_kept[np.flatnonzero(counts == threshold)[: max_ids - is_kept.sum()]] = True
    return list(np.split(is_kept, np.cumsum(list(map(len, field_counts)))[:-1]))
