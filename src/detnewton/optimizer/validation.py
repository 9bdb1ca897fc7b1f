"""A worker's validation statistics, from the margins of its gradient pass."""

import math
from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import STATISTIC_COUNT, compute_statistics
from detnewton.numerics.row_block import RowBlock
from detnewton.optimizer.task import RoundTask

_TRAINING_SAMPLE_SIZE = 65_536


class ValidationRows(NamedTuple):
    is_held_out: bool
    margins: np.ndarray
    """(point_count, row_count)"""
    labels: np.ndarray
    weights: np.ndarray


def select_validation_rows(
    block: RowBlock, margins: list[np.ndarray], decay: float, worker_row_count: int
) -> ValidationRows:
    """Return the block's held-out rows or, if it has none, its part of an even sample of the worker's rows."""
    rows, weights = block.held_out_rows, block.held_out_weights
    if not len(rows):
        stride = max(1, math.ceil(worker_row_count / _TRAINING_SAMPLE_SIZE))
        rows = np.arange(-block.first_row % stride, block.row_count, stride)
        weights = block.weights[rows]
    rows, weights = rows[weights > 0], weights[weights > 0]
    selected = np.array([values[rows] for values in margins], np.float64)
    return ValidationRows(len(block.held_out_rows) > 0, selected, block.labels[rows], decay * weights)


def compute_scores(task: RoundTask, parts: list[ValidationRows]) -> np.ndarray:
    """Return the statistics of each scored point, with the rows' weights scaled to sum to 1."""
    if task.score_center is None:
        return np.zeros(0, np.float32)
    parts = [part for part in parts if part.is_held_out] or parts
    if not sum(part.weights.sum() for part in parts):
        return np.zeros((len(task.candidates) + (task.current_point is not None)) * STATISTIC_COUNT, np.float32)
    _, margins, labels, weights = map(np.hstack, zip(*parts, strict=True))
    weights /= weights.sum()
    return np.hstack([compute_statistics(row, labels, weights, task.score_center) for row in margins], dtype=np.float32)
