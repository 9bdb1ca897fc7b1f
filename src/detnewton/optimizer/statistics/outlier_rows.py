"""Finds the rows that have a feature outside its accepted range. See journal/decisions/gate-accepted-ranges.md."""

from typing import NamedTuple

import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.row_block import RowBlock

_MIN_MARGIN_DIFFERENCE = 0.1
"""A column is not read if its terms in the two models differ by less over all its values in a split."""
_MIN_MARGIN_VARIANCE = 0.05
"""Margins whose mean squared difference is lower have log-losses within 1%, at any click rate."""
_COLUMN_BATCH_SIZE = 16


class RangeCheck(NamedTuple):
    """The features whose cells are compared with their accepted ranges in one split."""

    columns: np.ndarray
    lows: np.ndarray
    highs: np.ndarray


class OutlierRows(NamedTuple):
    is_outlier: np.ndarray
    """For each examined row."""
    column_weights: dict[int, float]
    """By feature: the weight of the rows in which it is outside its range, if there are any."""


def plan_range_check(
    accepted_ranges: np.ndarray, moments: ColumnMoments, candidates: list[np.ndarray], current_point: np.ndarray
) -> RangeCheck:
    """`accepted_ranges` has the lower bounds of the features, then the upper ones. `moments` are those of the split.

    A row on which the models agree cannot hide a difference between them, so a healthy split needs few columns or none.
    """
    lows, highs = accepted_ranges.reshape(2, -1).astype(np.float64)
    coefficient_changes = np.abs(np.array(candidates) - current_point).max(axis=0)[:-1]
    with np.errstate(over="ignore", invalid="ignore"):
        spans = np.maximum(moments.maxima, lows) - np.minimum(moments.minima, highs)
        is_relevant = coefficient_changes * spans > _MIN_MARGIN_DIFFERENCE
    columns = np.flatnonzero(is_relevant & ((moments.minima < lows) | (moments.maxima > highs)))
    return RangeCheck(columns, lows[columns], highs[columns])


def have_different_margins(margins: np.ndarray, weights: np.ndarray) -> bool:
    """Return whether some row of `margins` differs so much from the last one that outliers may hide a worse model."""
    squared_differences = np.square(margins[:-1] - margins[-1]) @ weights
    return bool(squared_differences.max() > _MIN_MARGIN_VARIANCE * weights.sum())


def find_outlier_rows(check: RangeCheck, block: RowBlock, rows: np.ndarray, weights: np.ndarray) -> OutlierRows:
    """`weights` are those of `rows`, which are indices in `block`."""
    is_outlier, column_weights = np.zeros(len(rows), bool), {}
    for start in range(0, len(check.columns), _COLUMN_BATCH_SIZE):
        columns, lows, highs = (values[start : start + _COLUMN_BATCH_SIZE] for values in check)
        cells = block.tiles.read_rows(block.positions[columns], rows)
        with np.errstate(over="ignore"):
            bounds = ((np.array([lows, highs]) - block.shifts[columns]) / block.units[columns]).astype(np.float32)
        is_outside = (cells < bounds[0, :, None]) | (cells > bounds[1, :, None])
        for index in np.flatnonzero(is_outside.any(axis=1)).tolist():
            is_outlier |= is_outside[index]
            column_weights[int(columns[index])] = float(weights[is_outside[index]].sum())
    return OutlierRows(is_outlier, column_weights)
