"""An independent float64 check of a model on data that is too large to concatenate. It shares no product code."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit
from threadpoolctl import threadpool_limits

_BLOCK_ROW_COUNT = 8192
_INDICATOR_SUFFIX = "=missing"


def expand_vectors(array):
    """Return the matrix (row_count, length) of an Arrow array of lists or of Spark ML vectors."""
    if not pa.types.is_struct(array.type):
        return array.flatten().to_numpy().reshape(len(array), -1)
    is_dense = array.field("type").to_numpy() == 1
    sparse, dense = array.filter(~is_dense), array.filter(is_dense)
    matrix = np.zeros((len(array), len(dense[0]["values"]) if len(dense) else sparse[0]["size"].as_py()))
    matrix[is_dense] = dense.field("values").flatten().to_numpy().reshape(-1, matrix.shape[1])
    row_indices = np.flatnonzero(~is_dense).repeat(sparse.field("indices").value_lengths().to_numpy())
    matrix[row_indices, sparse.field("indices").flatten().to_numpy()] = sparse.field("values").flatten().to_numpy()
    return matrix


def read_batches(path, feature_names, origins=None):
    """Yield float64 features (row_count, feature_count) and labels. A null is its value in `origins`, or else 0."""
    for batch in pq.ParquetFile(path).iter_batches(_BLOCK_ROW_COUNT, use_threads=False):
        columns = {}
        for name, array in zip(batch.schema.names, batch.columns, strict=True):
            if pa.types.is_nested(array.type):
                columns |= {f"{name}[{index}]": values for index, values in enumerate(expand_vectors(array).T)}
            elif not pa.types.is_string(array.type):
                columns[name] = array.to_numpy(zero_copy_only=False)
        features = np.empty((len(feature_names), len(batch)))
        for name, values in zip(feature_names, features, strict=True):
            if name.endswith(_INDICATOR_SUFFIX):
                values[:] = np.isnan(columns[name.removesuffix(_INDICATOR_SUFFIX)])
            else:
                values[:] = columns[name]
                values[np.isnan(values)] = (origins or {}).get(name, 0.0)
        yield features.T, columns["label"]


def get_origins(model):
    """Return the value that replaced a null in training, by column. `model` is a model's JSON document."""
    columns = (model.get("encoding") or {}).get("columns", [])
    return {column["name"]: column["origin"] for column in columns if column.get("origin")}


def compute_penalized_point(model):
    """Return the coefficients that apply where a null is its column's origin, and then the intercept."""
    coefficients = dict(zip(model["feature_names"], model["coefficients"], strict=True))
    for name, origin in get_origins(model).items():
        coefficients[name + _INDICATOR_SUFFIX] -= coefficients[name] * origin
    return np.array([*coefficients.values(), model["intercept"]])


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


def sum_file_derivatives(path, feature_names, point, origins=None):
    """Return `sum_derivatives` of a Parquet file, which is read in batches."""
    totals = [0, 0.0, 0.0, 0.0]
    for features, labels in read_batches(path, feature_names, origins):
        sums = sum_derivatives(features, labels, point)
        totals = [total + value for total, value in zip(totals, sums, strict=True)]
    return totals


def estimate_gap(point, l2, shard_sums):
    """Return half the squared Newton decrement over the objective, from each shard's `sum_derivatives`."""
    row_count, loss, gradient, hessian = map(sum, zip(*shard_sums, strict=True))
    penalties = np.append(np.full(len(point) - 1, l2), 0.0)
    gradient = gradient / row_count + penalties * point
    decrement = gradient @ np.linalg.solve(hessian / row_count + np.diag(penalties), gradient)
    return decrement / 2 / (loss / row_count + penalties @ point**2 / 2)


def estimate_file_gap(model, paths):
    """Return `estimate_gap` of a model's JSON document on Parquet files."""
    point, origins = compute_penalized_point(model), get_origins(model)
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        sums = list(
            executor.map(lambda path: sum_file_derivatives(path, model["feature_names"], point, origins), paths)
        )
    return estimate_gap(point, model["l2"], sums)


def estimate_model_gap(model, shards, map_shards=map):
    """Return `estimate_gap` of a model on unweighted shards that have `features` and `labels`."""
    point = np.append(model.coefficients, model.intercept)
    sums = map_shards(lambda shard: sum_derivatives(shard.features, shard.labels, point), shards)
    return estimate_gap(point, model.l2, sums)
