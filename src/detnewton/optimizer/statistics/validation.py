"""A worker's validation statistics, from the margins of its gradient pass."""

import math
from functools import reduce
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import MAX_MARGIN
from detnewton.numerics.metrics import compute_statistics
from detnewton.numerics.row_block import RowBlock
from detnewton.optimizer.statistics.row_sample import sample_rows
from detnewton.optimizer.task import RoundTask

_TRAINING_SAMPLE_SIZE = 65_536


class SliceScores(NamedTuple):
    statistics: np.ndarray
    """`compute_statistics` of each scored point."""
    weight_sum: float


def score_slice(
    task: RoundTask,
    block: RowBlock,
    margins: list[np.ndarray],
    corrections: np.ndarray | None,
    decay: float,
    worker_row_count: int,
) -> SliceScores:
    """Score the block's held-out rows or, without a holdout, its part of a sample of the worker's rows."""
    assert task.score_center is not None
    rows, weights = block.held_out_rows, block.held_out_weights
    if task.held_out_unit is None:
        rows, multiplicities = sample_rows(block, math.ceil(worker_row_count / _TRAINING_SAMPLE_SIZE))
        weights = block.weights[rows] * multiplicities
    rows, weights = rows[weights > 0], decay * weights[weights > 0]
    arguments = block.labels[rows], weights, task.score_bins, task.score_center
    points = [point for point in (*task.candidates, task.current_point) if point is not None]
    restored = [_restore_margins(block, rows, values, point) for values, point in zip(margins, points, strict=True)]
    if task.current_point is not None and corrections is not None:
        restored[-1] += corrections[rows]
    statistics = [compute_statistics(values, *arguments) for values in restored]
    return SliceScores(np.array(statistics), float(weights.sum()))


def correct_margins(block: RowBlock, margins: np.ndarray, point: np.ndarray, corrections: np.ndarray) -> np.ndarray:
    """Return the clipped margins of the model in service, from the gradient pass's `margins` at `point`."""
    corrected = _restore_margins(block, np.arange(block.row_count), margins, point) + corrections
    return np.asarray(np.clip(corrected, -MAX_MARGIN, MAX_MARGIN))


def _restore_margins(block: RowBlock, rows: np.ndarray, clipped_margins: np.ndarray, point: np.ndarray) -> np.ndarray:
    """Return the margins of `rows`, with those that the gradient pass has clipped computed again."""
    margins: np.ndarray = clipped_margins[rows].astype(np.float64)
    if len(indices := np.flatnonzero(np.abs(margins) >= MAX_MARGIN)):
        cells = block.get_cells(rows[indices])
        intercept = point[-1] + point[:-1] @ block.shifts
        margins[indices] = cells @ (point[:-1] * block.units) + intercept + block.offsets[rows[indices]]
    return margins


def compute_scores(task: RoundTask, parts: list[SliceScores]) -> np.ndarray:
    """Return the statistics of each scored point, with weights in `held_out_unit`, or else scaled to sum to 1."""
    if task.score_center is None:
        return np.zeros(0, np.float32)
    if not (weight_sum := sum(part.weight_sum for part in parts)):
        point_count = len(task.candidates) + (task.current_point is not None)
        return np.zeros(point_count * task.score_bins.statistic_count, np.float32)
    statistics = reduce(np.add, (part.statistics for part in parts))
    statistics[:, 1:] /= task.held_out_unit or weight_sum
    return np.asarray(np.minimum(statistics, np.finfo(np.float32).max), np.float32).ravel()
