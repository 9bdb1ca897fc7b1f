"""The checker's part for id models: their sums, their coefficient files and their optimum."""

import itertools
from collections import Counter
from dataclasses import replace
from functools import lru_cache

import numpy as np

from testing.reference import Dataset, compute_objective, read_dataset, solve_reference
from tests.faults.harness.decoding import decode_plain
from tests.faults.harness.id_recomputation import decode_sparse, decode_vocabulary

ID_GAP_TOLERANCE = 1e-6
_SUM_TOLERANCE = 3 * 2.0**-24
"""A relay and the leader each round their sum to float32."""
_HEADER_BYTES = 16


def is_sum_of_parts(stored, choices):
    """`choices` has, for each counted part, the id sums with which its worker sent it."""
    total = decode_plain(stored.read_bytes(stored.record["id_sums_digest"]))
    choices = [[item for index, item in enumerate(items) if item not in items[:index]] for items in choices]
    return any(_is_sum(total, parts) for parts in itertools.product(*choices))


def _is_sum(total, parts):
    def list_values(sums):
        vectors = decode_sparse(sums["gradients"] + sums["curvatures"] + sums["regression_sums"])
        return np.concatenate([vectors, sums["head_gradient"], sums["coarse_hessian"], sums["dense_hessian"]])

    def count_keys(sums):
        return Counter(
            {
                (field, key): count
                for field, (keys, counts, *_) in enumerate(sums["key_counts"])
                for key, count in zip(np.frombuffer(keys, "<u8").tolist(), counts, strict=True)
            }
        )

    terms = np.array(list(map(list_values, parts)))
    is_close = abs(list_values(total) - terms.sum(axis=0)) <= _SUM_TOLERANCE * abs(terms).sum(axis=0)
    return is_close.all() and count_keys(total) == sum(map(count_keys, parts), Counter())


def decode_coefficients(model, content):
    """Return the coefficients by (field, key)."""
    fields = np.repeat(range(len(counts := model["ids"]["id_counts"])), counts).tolist()
    keys = np.frombuffer(content, "<u8", len(fields), _HEADER_BYTES).tolist()
    values = np.frombuffer(content, "<f4", offset=_HEADER_BYTES + 8 * len(fields)).tolist()
    return dict(zip(zip(fields, keys, strict=True), values, strict=True))


def is_accepted_point(stored, model):
    state = stored.result["ids"]
    (*dense, intercept), digest, _ = state["history"][-1][0]
    ids = decode_vocabulary(stored.read_bytes(state["layout"]["vocabulary_digest"]))
    expected = dict(zip(ids, np.frombuffer(stored.read_bytes(digest), "<f4").tolist(), strict=True))
    coefficients = [value for _, value in sorted(zip(model["feature_names"], model["coefficients"], strict=True))]
    served = coefficients, model["intercept"], decode_coefficients(model, stored.read_bytes(model["ids"]["sha256"]))
    return served == (dense, intercept, expected)


def compute_id_gap(files, model, content):
    """The id columns must hold integers that are not negative. `content` is that of the coefficient file."""
    field_names = tuple(field["name"] for field in model["encoding"]["id_fields"])
    scale, coefficients = (model["l2"] / model["ids"]["l2"]) ** 0.5, decode_coefficients(model, content)
    ids, dataset, optimum = _solve_optimum(tuple(files), tuple(model["feature_names"]), field_names, model["l2"], scale)
    if set(ids) != set(coefficients):
        return np.inf
    point = [*model["coefficients"], *(coefficients[item] / scale for item in ids)]
    return compute_objective(dataset, model["l2"], point, model["intercept"]) / optimum - 1


def compute_row_losses(frame, model, content):
    """Return the log-loss of each row of `frame`. An id that the model lacks adds 0."""
    coefficients = decode_coefficients(model, content)
    margins = frame[model["feature_names"]].to_numpy(float) @ model["coefficients"] + model["intercept"]
    for index, field in enumerate(model["encoding"]["id_fields"]):
        values, inverse = np.unique(frame[field["name"]], return_inverse=True)
        margins += np.array([coefficients.get((index, _compute_key(int(value))), 0) for value in values])[inverse]
    return np.logaddexp(0, margins * (1 - 2.0 * frame["label"].to_numpy()))


def compare_id_losses(frame, model, served_model, read_bytes):
    """Return the relative increase of the loss on `frame`, and its standard error on as many rows as `model` has."""
    losses, served_losses = (
        compute_row_losses(frame, item, read_bytes(item["ids"]["sha256"])) for item in (model, served_model)
    )
    weights = frame["weight"].to_numpy(float)
    increases = (losses - served_losses) * weights / (served_losses * weights).mean()
    return increases.mean(), increases.std() / model["row_count"] ** 0.5


@lru_cache(maxsize=8)
def _solve_optimum(files, feature_names, field_names, l2, scale):
    """Each id is an indicator column, scaled so that `l2` is its penalty too."""
    paths, weights = [file.path for file in files], np.concatenate([file.weights for file in files])
    dataset, cells = read_dataset(paths, feature_names), read_dataset(paths, field_names).features
    is_selected = np.concatenate([file.is_selected for file in files])
    dataset = Dataset(dataset.features[is_selected], dataset.labels[is_selected], weights[is_selected])
    cells = cells[is_selected]
    ids = [(field, int(value)) for field, column in enumerate(cells.T) for value in np.unique(column)]
    features = np.column_stack([dataset.features, *(scale * (cells[:, field] == value) for field, value in ids)])
    dataset = replace(dataset, features=features)
    optimum = compute_objective(dataset, l2, *solve_reference(dataset, l2))
    return [(field, _compute_key(value)) for field, value in ids], dataset, optimum


def _compute_key(value):
    """SplitMix64, without its last two bits."""
    value += 0x9E3779B97F4A7C15
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        value = (value ^ value >> shift) * factor % 2**64
    return value & ~3
