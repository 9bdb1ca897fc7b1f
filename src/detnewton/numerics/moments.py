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


def combine_moments(parts: list[ColumnMoments], feature_count: int) -> ColumnMoments:
    """Return the moments of the union of `parts`. A constant column has its value as mean and variance 0, exactly."""
    parts = [part for part in parts if part.weight_sum > 0]
    if not parts:
        return ColumnMoments(0.0, 0.0, 0.0, *np.zeros((5, feature_count)))
    weights = np.array([part.weight_sum for part in parts])
    click_weights = np.array([part.click_weight_sum for part in parts])
    minima = np.min([part.minima for part in parts], axis=0)
    maxima = np.max([part.maxima for part in parts], axis=0)
    means = np.clip(_average_rows([part.means for part in parts], weights), minima, maxima)
    variances = _average_rows([part.variances + (part.means - means) ** 2 for part in parts], weights)
    click_means = _average_rows([part.click_means for part in parts], click_weights) if click_weights.any() else means
    return ColumnMoments(
        weight_sum=float(weights.sum()),
        click_weight_sum=float(click_weights.sum()),
        offset_mean=float(np.average([part.offset_mean for part in parts], weights=weights)),
        means=means,
        variances=np.where(minima == maxima, 0.0, variances),
        click_means=np.clip(click_means, minima, maxima),
        minima=minima,
        maxima=maxima,
    )


def _average_rows(rows: list[np.ndarray], weights: np.ndarray) -> np.ndarray:
    """Average the differences from the heaviest row, so that a large common offset causes no rounding error."""
    origin = rows[int(weights.argmax())]
    average: np.ndarray = origin + ((np.array(rows) - origin) * (weights / weights.sum())[:, None]).sum(axis=0)
    return average
