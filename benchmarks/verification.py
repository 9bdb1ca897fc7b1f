"""An independent float64 check of a model on data that is too large to concatenate. It shares no product code."""

import numpy as np
import pyarrow.parquet as pq
from scipy.special import expit

_BLOCK_ROW_COUNT = 8192


def sum_derivatives(features, labels, point):
    """Return (row count, loss, gradient, Hessian) sums. `point` is the raw coefficients, then the intercept."""
    loss = gradient = hessian = 0.0
    for start in range(0, len(labels), _BLOCK_ROW_COUNT):
        block_labels = labels[start : start + _BLOCK_ROW_COUNT].astype(np.float64)
        design = np.ones((len(block_labels), len(point)), order="F")
        design[:, :-1] = features[start : start + _BLOCK_ROW_COUNT]
        margins = design @ point
        probabilities = expit(margins)
        loss += np.sum(np.logaddexp(0, margins) - block_labels * margins)
        gradient += design.T @ (probabilities - block_labels)
        design *= np.sqrt(probabilities * (1 - probabilities))[:, None]
        hessian += design.T @ design
    return len(labels), loss, gradient, hessian


def sum_file_derivatives(path, feature_names, point):
    """Return `sum_derivatives` of a Parquet file, which is read in batches."""
    totals = [0, 0.0, 0.0, 0.0]
    for batch in pq.ParquetFile(path).iter_batches(_BLOCK_ROW_COUNT, use_threads=False):
        features = np.array([batch.column(name).to_numpy() for name in feature_names]).T
        sums = sum_derivatives(features, batch["label"].to_numpy(), point)
        totals = [total + value for total, value in zip(totals, sums, strict=True)]
    return totals


def estimate_gap(point, l2, shard_sums):
    """Return half the squared Newton decrement over the objective, from each shard's `sum_derivatives`."""
    row_count, loss, gradient, hessian = map(sum, zip(*shard_sums, strict=True))
    penalties = np.append(np.full(len(point) - 1, l2), 0.0)
    gradient = gradient / row_count + penalties * point
    decrement = gradient @ np.linalg.solve(hessian / row_count + np.diag(penalties), gradient)
    return decrement / 2 / (loss / row_count + penalties @ point**2 / 2)


def estimate_model_gap(model, shards, map_shards=map):
    """Return `estimate_gap` of a model on unweighted shards that have `features` and `labels`."""
    point = np.append(model.coefficients, model.intercept)
    sums = map_shards(lambda shard: sum_derivatives(shard.features, shard.labels, point), shards)
    return estimate_gap(point, model.l2, sums)
