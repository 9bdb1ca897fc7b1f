"""How well the labels follow what each id field adds to one model's margins. Only the release gate reads these sums."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.optimizer.statistics.row_sample import sample_rows

TERM_SAMPLE_ROW_COUNT = 16_384
"""Of each class of one snapshot on one worker, if the snapshots are equally large."""
_SHAPE = 5, 4
"""Of one field's sums: four row factors times (1, term, term², term times all terms), then `_sum_signs`."""
TERM_SUM_COUNT = _SHAPE[0] * _SHAPE[1]


class TermStatistics(NamedTuple):
    """Weighted means over the rows, for each field. Its term is centred, so they ignore an error of the intercept."""

    scores: np.ndarray
    """Of the term times the label less the prediction. They are 0 if the labels follow the term as predicted."""
    score_deviations: np.ndarray
    variances: np.ndarray
    """Of the squared term times the curvature."""
    covariances: np.ndarray
    """Of the term times the sum of all fields' terms times the curvature."""
    group_sizes: np.ndarray
    """The number of ids in a row that act as one. It is 1 for independent ids."""


def sum_terms(item: EvaluatedSlice, stride: int) -> np.ndarray:
    """Return `TERM_SUM_COUNT` additive values for each field, estimated from about 1 / `stride` of the rows."""
    rows, multiplicities = sample_rows(item.block, stride)
    terms, sums = np.zeros((len(item.id_blocks), len(rows))), np.zeros((len(item.id_blocks), *_SHAPE))
    weights, residuals, curvatures = (
        values[rows] * multiplicities for values in (item.block.weights, item.residuals, item.curvatures)
    )
    for field, coefficients in enumerate(item.slot_coefficients):
        block = item.id_blocks[field].take_rows(rows)
        terms[field] = _sum_cells(block, coefficients[block.slots])
        if block.offsets is not None and len(block.slots):
            sums[field, -1, :2] = _sum_signs(block, np.sign(coefficients[block.slots]))
    factors, total = np.transpose([weights, residuals, curvatures, residuals**2]), terms.sum(axis=0)
    sums[:, :-1, 0], sums[:, :-1, 1], sums[:, :-1, 2] = factors.sum(axis=0), terms @ factors, terms**2 @ factors
    sums[:, :-1, 3] = (terms * total) @ factors
    return sums.ravel()


def _sum_cells(block: IdBlock, factors: np.ndarray) -> np.ndarray:
    """Return each row's sum of its entries' values times their `factors`."""
    if block.offsets is None:
        return factors
    rows = np.arange(block.row_count).repeat(np.diff(block.offsets))
    return np.bincount(rows, factors if block.values is None else factors * block.values, block.row_count)


def _sum_signs(block: IdBlock, signs: np.ndarray) -> Sequence[float]:
    """Ids that always occur together have equal coefficients, so their signs add up in a row instead of cancelling."""
    centered = signs - signs.mean()
    entries = centered if block.values is None else centered * block.values
    return np.square(_sum_cells(block, centered)).sum(), np.square(entries).sum()


def compute_term_statistics(sums: np.ndarray) -> TermStatistics:
    weights, residuals, curvatures, squares, signs = sums.reshape(-1, *_SHAPE).transpose(1, 2, 0)
    means = np.divide(curvatures[1], curvatures[0], out=np.zeros_like(weights[0]), where=curvatures[0] > 0)
    totals = [
        means * residuals[0] - residuals[1],
        np.sqrt(np.maximum(squares[2] - 2 * means * squares[1] + means**2 * squares[0], 0.0)),
        curvatures[2] - means * curvatures[1],
        curvatures[3] - means.sum() * curvatures[1],
    ]
    group_sizes = np.divide(signs[0], signs[1], out=np.ones_like(means), where=signs[0] > signs[1])
    return TermStatistics._make([*(totals / np.where(weights[0] > 0, weights[0], 1.0)), group_sizes])
