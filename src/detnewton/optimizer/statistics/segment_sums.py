"""Actual and predicted clicks of the rows in which a 0/1 feature is 1, and of each value of a `segments` column.

Those of the features follow from the loader's moments and the gradient, so they take no pass over the rows.
"""

import enum
import heapq

import msgspec
import numpy as np

from detnewton.numerics.moments import ColumnMoments, find_two_valued_columns
from detnewton.numerics.split_rows import RowSlice, SliceSums

_MAX_VALUE_COUNT = 1024
"""Of all `segments` columns together. Those with the most weight are kept."""


class SegmentField(enum.IntEnum):
    WEIGHT = 0
    CLICK_WEIGHT = 1
    BASE_RESIDUAL = 2
    """Predicted less actual click weight, at the round's base."""
    SERVED_RESIDUAL = 3
    """The same under the model in service, or 0 without one."""


class SegmentSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    unit: float
    """Of `values`, which keeps them in float32's range."""
    max_click_weight: float
    columns: np.ndarray
    """The indices of the features that are 0 or 1 in every row."""
    names: list[str]
    """Of the values of the `segments` columns."""
    values: np.ndarray
    """The `SegmentField` values of all rows, then of each of `columns`, then of each of `names`."""

    def get_values(self) -> np.ndarray:
        return self.unit * self.values.reshape(-1, len(SegmentField)).astype(np.float64)

    def is_well_formed(self, feature_count: int) -> bool:
        return bool(
            len(self.values) == len(SegmentField) * (1 + len(self.columns) + len(self.names))
            and np.isfinite(self.values).all()
            and 0 < self.unit < np.inf
            and 0 <= self.max_click_weight < np.inf
            and ((self.columns >= 0) & (self.columns < feature_count)).all()
        )


def sum_segments(part: RowSlice, moments: ColumnMoments, adds_moments: bool, models: list[SliceSums]) -> SegmentSums:
    """`moments` are those of the slice's chunk, so exactly one of the chunk's slices `adds_moments`.

    `models` has the slice's sums at the base, then under the model in service if there is one.
    """
    block, minima, maxima = part.block, moments.minima, moments.maxima
    is_binary = ((minima == 0) | (minima == 1)) & ((maxima == 0) | (maxima == 1))
    columns = np.flatnonzero(is_binary & find_two_valued_columns(moments) if is_binary.any() else is_binary)
    values = np.zeros((1 + len(columns), len(SegmentField)))
    if adds_moments:
        values[:, SegmentField.WEIGHT] = moments.weight_sum * np.append(1, moments.means[columns])
        values[:, SegmentField.CLICK_WEIGHT] = moments.click_weight_sum * np.append(1, moments.click_means[columns])
    for field, sums in enumerate(models, SegmentField.BASE_RESIDUAL):
        values[0, field] = sums.residual
        values[1:, field] = sums.products[columns] + sums.residual * block.shifts[columns]
    names = [name for column in part.segment_columns for name in column.names]
    if names:
        values = np.vstack([values, sum_named_segments(part, models)])
    return SegmentSums(1.0, part.max_click_weight, columns.astype(np.float32), names, values.ravel())


def sum_named_segments(part: RowSlice, models: list[SliceSums]) -> np.ndarray:
    """Return the `SegmentField` values of each value of the `segments` columns."""
    block = part.block
    terms = np.zeros((len(SegmentField), block.row_count))
    terms[SegmentField.WEIGHT], terms[SegmentField.CLICK_WEIGHT] = 1, block.labels[: block.row_count]
    for field, sums in enumerate(models, SegmentField.BASE_RESIDUAL):
        terms[field] = (1 + np.tanh(sums.margins[: block.row_count] / 2)) / 2 - terms[SegmentField.CLICK_WEIGHT]
    terms *= block.weights[: block.row_count]
    values = np.vstack(
        [
            np.transpose([np.bincount(column.codes, row, len(column.names) + 1)[:-1] for row in terms])
            for column in part.segment_columns
        ]
    )
    if part.segment_offsets is not None:
        fields = slice(SegmentField.BASE_RESIDUAL + len(models))
        values[:, fields] += part.segment_offsets[:, fields]
    return values


def combine_segments(parts: list[SegmentSums]) -> SegmentSums:
    part_values, named_values = [part.get_values() for part in parts], dict[str, np.ndarray]()
    for part, values in zip(parts, part_values, strict=True):
        for name, row in zip(part.names, values[1 + len(part.columns) :], strict=True):
            named_values[name] = named_values[name] + row if name in named_values else row
    names = heapq.nlargest(_MAX_VALUE_COUNT, named_values, key=lambda name: named_values[name][SegmentField.WEIGHT])
    indices = np.concatenate([part.columns for part in parts]).astype(np.intp)
    rows = np.vstack([values[1 : 1 + len(part.columns)] for part, values in zip(parts, part_values, strict=True)])
    columns = np.flatnonzero(np.bincount(indices) == len(parts))
    totals = np.sum([values[0] for values in part_values], axis=0)
    feature_values = np.transpose([np.bincount(indices, field)[columns] for field in rows.T])
    unit = float(totals[SegmentField.WEIGHT]) or 1.0
    values = np.vstack([totals, feature_values, *map(named_values.__getitem__, names)]) / unit
    max_click_weight = max(part.max_click_weight for part in parts)
    return SegmentSums(unit, max_click_weight, columns.astype(np.float32), names, values.astype(np.float32).ravel())
