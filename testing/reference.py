"""An independent float64 Newton solver. It imports nothing from detnewton.

The objective is the weighted mean log-loss + (l2 / 2) * |coefficients|^2, with an unpenalised intercept.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow.parquet as pq
from scipy.special import expit

MAX_ITERATION_COUNT = 200


@dataclass(frozen=True)
class Dataset:
    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None

    def get_row_shares(self):
        weights = np.ones(len(self.labels)) if self.weights is None else self.weights.astype(np.float64)
        return weights / weights.sum()

    def get_offsets(self):
        return 0.0 if self.offsets is None else self.offsets.astype(np.float64)


def read_dataset(paths, feature_names, *, label="label", weight=None, offset=None):
    """Concatenate the Parquet files in `paths`."""
    tables = [pq.read_table(path) for path in paths]

    def read_column(name):
        return np.concatenate([table[name].to_numpy().astype(np.float64) for table in tables])

    return Dataset(
        features=np.column_stack([read_column(name) for name in feature_names]),
        labels=read_column(label),
        weights=read_column(weight) if weight else None,
        offsets=read_column(offset) if offset else None,
    )


def compute_objective(dataset, l2, coefficients, intercept):
    coefficients = np.asarray(coefficients, dtype=np.float64)
    margins = dataset.features @ coefficients + intercept + dataset.get_offsets()
    losses = np.logaddexp(0.0, np.where(dataset.labels > 0, -margins, margins))
    return float(dataset.get_row_shares() @ losses + l2 / 2 * coefficients @ coefficients)


def solve_reference(dataset, l2):
    """Return the optimal (coefficients, intercept), by damped Newton steps on standardised columns."""
    shares = dataset.get_row_shares()
    centers = shares @ dataset.features
    scales = np.sqrt(shares @ (dataset.features - centers) ** 2 + l2)
    scales[scales == 0] = 1.0
    design = np.column_stack([(dataset.features - centers) / scales, np.ones(len(shares))])
    penalties = np.append(l2 / scales**2, 0.0)
    is_click = dataset.labels > 0

    def evaluate_objective(point):
        margins = design @ point + dataset.get_offsets()
        return shares @ np.logaddexp(0.0, np.where(is_click, -margins, margins)) + penalties @ point**2 / 2

    point = np.zeros(design.shape[1])
    for _ in range(MAX_ITERATION_COUNT):
        probabilities = expit(design @ point + dataset.get_offsets())
        gradient = design.T @ (shares * (probabilities - is_click)) + penalties * point
        hessian = (design.T * (shares * probabilities * (1 - probabilities))) @ design + np.diag(penalties)
        step = np.linalg.lstsq(hessian, gradient, rcond=1e-14)[0]
        objective = evaluate_objective(point)
        if gradient @ step <= 1e-15 * objective:
            coefficients = point[:-1] / scales
            return coefficients, float(point[-1] - centers @ coefficients)
        while evaluate_objective(point - step) > objective * (1 + 1e-14):
            step /= 2
        point -= step
    raise AssertionError(f"the reference solver did not converge in {MAX_ITERATION_COUNT} iterations")


def compute_gap(dataset, l2, coefficients, intercept):
    """Return (objective - optimum) / optimum."""
    optimum = compute_objective(dataset, l2, *solve_reference(dataset, l2))
    return (compute_objective(dataset, l2, coefficients, intercept) - optimum) / optimum


def compute_model_gap(model, paths, **columns):
    """Return the gap of a `Model` on the Parquet files in `paths`. `columns` are those of `read_dataset`."""
    dataset = read_dataset(paths, model.feature_names, **columns)
    return compute_gap(dataset, model.l2, model.coefficients, model.intercept)
