"""A worker's validation statistics, from the margins of its gradient pass."""

import math
from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import compute_statistics
from detnewton.numerics.row_block import RowBlock
from detnewton.optimizer.task import RoundTask

_TRAINING_SAMPLE_SIZE = 65_536


class ValidationRows(NamedTuple):
    margins: np.ndarray
    """(point_count, row_count)"""
    labels: np.ndarray
    weights: np.ndarray


def select_validation_rows(
    task: RoundTask, block: RowBlock, margins: list[np.ndarray], decay: float, worker_row_count: int
) -> ValidationRows:
    """Return the block's held-out rows or, without a holdout, its part of an even sample of the worker's rows."""
    rows, weights = block.held_out_rows, block.held_out_weights
    if task.held_out_unit is None:
        stride = max(1, math.ceil(worker_row_count / _TRAINING_SAMPLE_SIZE))
        rows = np.arange(-block.first_row % stride, block.row_count, stride)
        weights = block.weights[rows]
    rows, weights = rows[weights > 0], weights[weights > 0]
    selected = np.array([values[rows] for values in margins], np.float64)
    return ValidationRows(selected, block.labels[rows], decay * weights)


def compute_scores(task: RoundTask, parts: list[ValidationRows]) -> np.ndarray:
    """Return the statistics of each scored point, with weights in `held_out_unit`, or else scaled to sum to 1."""
    if task.score_center is None:
        return np.zeros(0, np.float32)
    if not sum(part.weights.sum() for part in parts):
        point_count = len(task.candidates) + (task.current_point is not None)
        return np.zeros(point_count * task.score_bins.statistic_count, np.float32)
    margins, labels, weights = map(np.hstack, zip(*parts, strict=True))
    weights /= task.held_out_unit or weights.sum()
    statistics = [compute_statistics(row, labels, weights, task.score_bins, task.score_center) for row in margins]
    return np.hstack(statistics, dtype=np.float32)
