"""The origin of a numeric column: the value that replaces its missing cells in training. See journal/column-origins.md.

A model's indicator coefficient includes the term of the origin, so a reader replaces a missing cell by 0.
"""

import heapq
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.objective.encoding import Encoding, InputColumn

_PROBABILITIES = np.array([1, 3, 5]) / 6
_MAX_SAMPLE_SIZE = 1024
_MAX_PART_COUNT = 64
_MAX_ORIGIN_DISTANCE = 2
"""From the interval between the outer quantiles, in multiples of its width."""


class ColumnQuantiles(NamedTuple):
    """Three of a column's cells, each of which is near the median of one third of them."""

    cell_count: int
    low: float
    median: float
    high: float


class QuantileSum:
    """Estimates each column's quantiles from those of its largest parts, whatever the order in which they are added."""

    def __init__(self) -> None:
        self._parts: dict[str, list[ColumnQuantiles]] = defaultdict(list)
        self._merged: dict[str, ColumnQuantiles] | None = None

    def add_values(self, name: str, values: np.ndarray) -> None:
        """Cells that are missing or out of range do not count."""
        if len(cells := values[np.abs(values) <= np.float64(MAX_MAGNITUDE)]):
            sample = np.sort(cells[:: len(cells) // _MAX_SAMPLE_SIZE + 1])
            quantiles = sample[(_PROBABILITIES * len(sample)).astype(int)]
            self.add_columns({name: ColumnQuantiles(len(cells), *map(float, quantiles))})

    def add_columns(self, columns: Mapping[str, ColumnQuantiles]) -> None:
        self._merged = None
        for name, quantiles in columns.items():
            parts = self._parts[name]
            (heapq.heappush if len(parts) < _MAX_PART_COUNT else heapq.heappushpop)(parts, quantiles)

    def merge_columns(self) -> dict[str, ColumnQuantiles]:
        if self._merged is None:
            self._merged = {name: _merge_quantiles(parts) for name, parts in sorted(self._parts.items())}
        return self._merged


def _merge_quantiles(parts: Sequence[ColumnQuantiles]) -> ColumnQuantiles:
    if len(parts) == 1:
        return parts[0]
    table = np.array(parts)
    values, weights = table[:, 1:].ravel(), np.repeat(table[:, 0], len(_PROBABILITIES))
    order = values.argsort()
    indices = np.searchsorted(weights[order].cumsum(), _PROBABILITIES * weights.sum())
    return ColumnQuantiles(int(table[:, 0].sum()), *values[order[indices]].tolist())


def assign_origins(
    encoding: Encoding, quantiles: Mapping[str, ColumnQuantiles], previous_encoding: Encoding | None
) -> Encoding:
    """Return `encoding` with an origin for each numeric column that has an indicator."""
    previous_columns = previous_encoding.columns if previous_encoding else ()
    previous_origins = {column.name: column.origin or 0.0 for column in previous_columns if _needs_origin(column)}
    columns = (
        replace(column, origin=_choose_origin(quantiles.get(column.name), previous_origins.get(column.name)) or None)
        if _needs_origin(column)
        else column
        for column in encoding.columns
    )
    return replace(encoding, columns=tuple(columns))


def _needs_origin(column: InputColumn) -> bool:
    return column.has_indicator and column.categories is None


def _choose_origin(quantiles: ColumnQuantiles | None, previous_origin: float | None) -> float | None:
    """Return the median, or `previous_origin` while it is near the cells, because a change reloads cached rows."""
    if quantiles is None:
        return previous_origin
    distance = _MAX_ORIGIN_DISTANCE * (quantiles.high - quantiles.low)
    is_near = previous_origin is not None and quantiles.low - distance <= previous_origin <= quantiles.high + distance
    return previous_origin if is_near else quantiles.median


def compute_origin_terms(point: np.ndarray, feature_names: Sequence[str], encoding: Encoding | None) -> np.ndarray:
    """Return a model's coefficients less the optimizer's. `point` is either one, in the order of `feature_names`."""
    indices, terms = {name: index for index, name in enumerate(feature_names)}, np.zeros(len(point))
    for column in encoding.columns if encoding else ():
        if column.origin:
            value_index, indicator_index = (indices.get(feature.name) for feature in column.list_features())
            if value_index is not None and indicator_index is not None:
                terms[indicator_index] = point[value_index] * column.origin
    return terms
