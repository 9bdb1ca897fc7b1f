"""The sample of a block's training rows on which models are scored."""

from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import split_by_class
from detnewton.numerics.row_block import RowBlock

_MIN_CLASS_ROW_COUNT = 64


class RowSample(NamedTuple):
    rows: np.ndarray
    multiplicities: np.ndarray
    """The number of the block's rows that each sampled row stands for."""


def sample_rows(block: RowBlock, stride: int) -> RowSample:
    """Return rows of positive weight: about 1 / `stride` of the block's rows from each class, or all that it has.

    A class is divided into runs, and each run gives one row at a random index, so no order of the rows biases it.
    """
    stride = max(1, min(stride, block.row_count // _MIN_CLASS_ROW_COUNT))
    if stride == 1:
        rows = np.flatnonzero(block.weights)
        return RowSample(rows, np.ones(len(rows)))
    generator = np.random.default_rng((block.first_row, block.row_count))
    if block.has_impression_counts:
        return _sample_by_impressions(block, stride, generator)

    def sample_indices(count: int, run_length: int) -> np.ndarray:
        starts = np.arange(0, count, run_length)
        indices: np.ndarray = starts + generator.integers(run_length, size=len(starts))
        return indices[indices < count]

    has_clicks = block.labels[: block.row_count] > 0
    rare_label = 2 * np.count_nonzero(has_clicks) <= block.row_count
    rare_rows = np.flatnonzero(has_clicks == rare_label)
    rare_stride = max(1, -(-len(rare_rows) * stride // block.row_count))
    rare_rows = rare_rows[sample_indices(len(rare_rows), rare_stride)]
    common_rows = sample_indices(block.row_count, stride)
    common_rows = common_rows[has_clicks[common_rows] != rare_label]
    rows = np.concatenate([rare_rows, common_rows])
    multiplicities = np.repeat([float(rare_stride), float(stride)], [len(rare_rows), len(common_rows)])
    is_trained = block.weights[rows] > 0
    return RowSample(rows[is_trained], multiplicities[is_trained])


def _sample_by_impressions(block: RowBlock, stride: int, generator: np.random.Generator) -> RowSample:
    """Draw each row in proportion to its share of a class, because a few rows may have most of the impressions."""
    class_weights = split_by_class(block.labels, block.weights)
    totals = class_weights.sum(axis=1, keepdims=True)
    shares = (class_weights / np.where(totals > 0, totals, 1.0)).max(axis=0)
    probabilities = np.minimum(shares * block.row_count / stride, 1.0)
    rows = np.flatnonzero(generator.random(len(probabilities)) < probabilities)
    return RowSample(rows, 1 / probabilities[rows])
