"""Weighted column moments of a set of rows, and their combination."""

from dataclasses import dataclass

import numpy as np


@dataclass(frozen=True)
class ColumnMoments:
    """Moments in raw units over the training rows of positive weight. Arrays are zero if there are none."""

    weight_sum: float
    click_weight_sum: float
    offset_mean: float
    means: np.ndarray
    variances: np.ndarray
    click_means: np.ndarray
    minima: np.ndarray
    maxima: np.ndarray


def find_two_valued_columns(moments: ColumnMoments) -> np.ndarray:
    """Return the mask of the columns with at most two values. Only they reach the largest variance for their range."""
    max_variances = (moments.maxima - moments.means) * (moments.means - moments.minima)
    return np.asarray(moments.variances >= (1 - 1e-4) * max_variances)


def combine_moments(parts: list[ColumnMoments], feature_count: int) -> ColumnMoments:
    """Return the moments of the union of `parts`. A constant column has its value as mean and variance 0, exactly."""
    scalars = [(part.weight_sum, part.click_weight_sum, part.offset_mean) for part in parts]
    vectors = [(part.means, part.variances, part.click_means, part.minima, part.maxima) for part in parts]
    count = len(parts)
    return combine_stacked_moments(
        np.array(scalars, float).reshape(count, 3), np.array(vectors, float).reshape(count, 5, feature_count)
    )


def combine_stacked_moments(scalars: np.ndarray, vectors: np.ndarray) -> ColumnMoments:
    """The arrays hold the fields of the parts: (part_count, 3) and (part_count, 5, feature_count)."""
    if not (has_weight := scalars[:, 0] > 0).any():
        return ColumnMoments(0.0, 0.0, 0.0, *np.zeros(vectors.shape[1:]))
    if not has_weight.all():
        scalars, vectors = scalars[has_weight], vectors[has_weight]
    weights, click_weights, offset_means = scalars.T
    part_means, part_variances, part_click_means, part_minima, part_maxima = vectors.swapaxes(0, 1)
    minima, maxima = part_minima.min(axis=0), part_maxima.max(axis=0)
    means = np.clip(_average_rows(part_means, weights), minima, maxima)
    variances = _average_rows((part_means - means) ** 2 + part_variances, weights)
    click_means = _average_rows(part_click_means, click_weights) if click_weights.any() else means
    return ColumnMoments(
        weight_sum=float(weights.sum()),
        click_weight_sum=float(click_weights.sum()),
        offset_mean=float(np.average(offset_means, weights=weights)),
        means=means,
        variances=np.where(minima == maxima, 0.0, variances),
        click_means=np.clip(click_means, minima, maxima),
        minima=minima,
        maxima=maxima,
    )


def _average_rows(rows: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """Average the differences from the heaviest row, so that a large common offset causes no rounding error."""
    origin = rows[int(weights.argmax())]
    average: np.ndarray = origin + np.einsum("i,ij->j", weights / weights.sum(), rows - origin)
    return average
