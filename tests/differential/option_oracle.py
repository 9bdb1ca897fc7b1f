"""The objective that the manual defines for a case of `option_cases`, and an independent solver.

The rows are the generated ones, and are never read back. The product decides only what the manual leaves to it: the
held-out rows, the `origin` of a column with nulls, the bucket edges, and the ties among the rarest ids.
"""

import json

import numpy as np
import pandas as pd
import xxhash
from scipy import optimize, sparse
from scipy.special import expit

from detnewton.numerics.sampling import sample_rows
from tests.differential.option_cases import has_id_fields
from tests.differential.option_inputs import (
    NEWEST_HOUR,
    UNMARKED_HOUR,
    get_listed_path,
    list_id_names,
    list_numeric_names,
)

WHERE_CONDITION = "country <> 'fr' AND rank > 0"
DEFAULT_L2 = 1e-6


def list_window_hours(case):
    hours = [hour for hour in range(NEWEST_HOUR, 0, -1) if hour != UNMARKED_HOUR or not case["label_marker"]]
    return hours[: case["window"]]


def select_training_rows(case, files):
    """Return the selected rows that have weight and are not held out. `decay` is the factor of `half_life`."""
    frames = []
    for file in files:
        if file.hour in list_window_hours(case):
            seed, fraction = (
                xxhash.xxh3_64_intdigest(get_listed_path(case, file).encode()),
                case["holdout_fraction"] or 0,
            )
            is_held_out = sample_rows(0, len(file.rows), fraction, seed)
            assert len(file.rows) < 500 or abs(is_held_out.mean() - fraction) < 0.08
            decay = 0.5 ** ((NEWEST_HOUR - file.hour) / (case["half_life"] or np.inf))
            frames.append(file.rows[~is_held_out].assign(decay=decay))
    rows = pd.concat(frames, ignore_index=True)
    if case["where"]:
        rows = rows[(rows["country"] != "fr") & (rows["rank"] > 0)]
    if case["weight"]:
        rows = rows[rows["impressions"] > 0]
    return rows.reset_index(drop=True)


def build_dense_columns(case, rows, model):
    """Return the objective's columns and the model's coefficient for each of them, both by feature name."""
    columns, coefficients = {}, dict(zip(model.feature_names, model.coefficients, strict=True))
    for name in list_numeric_names(case):
        columns[name] = values = rows[name]
        if values.isna().any():
            origin = next(column.origin for column in model.encoding.columns if column.name == name)
            assert abs(origin - values.median()) < 5 * values.std()
            columns |= {name: values.fillna(origin), f"{name}=missing": values.isna()}
            coefficients[f"{name}=missing"] -= coefficients[name] * origin
    for name in ["city", "country"] * case["categorical"]:
        for category in rows[name].dropna().unique():
            columns[f"{name}={json.dumps(category, ensure_ascii=False)}"] = rows[name] == category
        if rows[name].isna().any():
            columns[f"{name}=missing"] = rows[name].isna()
        assert abs(coefficients.pop(f"{name}=other")) < 1e-9  # No row is in this category.
    assert sorted(coefficients) == sorted(columns)
    return columns, coefficients


def build_id_columns(case, rows, model):
    """Return a sparse matrix with a column for each id, and the model's coefficient for each column."""
    fields = {name: rows[[name]].explode(name) for name in list_id_names(case)}
    if case["cross"]:
        fields["ad:site"] = rows[["ad", "site"]]
    if case["bucket"]:
        edges = next(field.columns[0].edges for field in model.id_fields if field.name == "price")
        assert 16 <= len(edges) < 32
        prices = rows[["price"]].dropna()
        fields["price"] = prices.groupby(np.searchsorted(edges, prices["price"], "right")).transform("min")
    if case["sparse_vector"]:
        fields["hashed"] = rows[["element"]]
    assert sorted(field.name for field in model.id_fields) == sorted(fields)

    columns, coefficients = [sparse.csc_array((len(rows), 0))], []
    for name, cells in fields.items():
        for key, group in cells.dropna().groupby(list(cells.columns)):
            values = rows["element_value"][group.index] if name == "hashed" else np.ones(len(group))
            columns.append(sparse.csc_array((values, (group.index, np.zeros(len(group), int))), (len(rows), 1)))
            coefficients.append(model.find_id_coefficient(name, *key))
    matrix, coefficients = sparse.hstack(columns, "csc"), np.array(coefficients)
    if case["max_ids"] and len(coefficients) > case["max_ids"]:
        is_kept, row_counts = coefficients != 0, np.diff(matrix.indptr)
        assert is_kept.sum() == case["max_ids"]
        assert row_counts[is_kept].min() >= row_counts[~is_kept].max()
        return matrix[:, is_kept], coefficients[is_kept]
    return matrix, coefficients


def compute_id_l2(case, rows, weights):
    if case["id_l2"]:
        return case["id_l2"]
    observation_weights = rows["decay"].to_numpy() if case["label"] == "rate" else weights
    return 30 * (weights @ observation_weights) / weights.sum() ** 2


class CaseObjective:
    """A point has the dense coefficients, the id coefficients and the intercept of the centered dense columns."""

    def __init__(self, case, rows, model):
        self.weights = (rows["decay"] * (rows["impressions"] if case["weight"] else 1)).to_numpy(float)
        self.shares, self.labels = self.weights / self.weights.sum(), rows["click"].to_numpy()
        self.sampling_offset = -np.log(case["negative_sampling_rate"] or 1)
        self.offsets = rows["bias"].to_numpy() * case["offset"] + self.sampling_offset

        columns, coefficients = build_dense_columns(case, rows, model)
        dense = pd.DataFrame(columns, rows.index).to_numpy(float)
        self.dense_names, means = list(columns), self.shares @ dense
        ids, id_coefficients = build_id_columns(case, rows, model)
        self.design = sparse.hstack([sparse.csr_array(dense - means), ids, np.ones((len(rows), 1))], "csr")
        dense_coefficients = np.array([coefficients[name] for name in columns])
        intercept = model.intercept + means @ dense_coefficients
        self.model_point = np.concatenate([dense_coefficients, id_coefficients, [intercept]])

        scales = np.sqrt(self.shares @ (dense - means) ** 2) if case["standardize"] else np.ones(len(columns))
        l2 = DEFAULT_L2 if case["l2"] is None else case["l2"]
        self.id_l2 = compute_id_l2(case, rows, self.weights) if has_id_fields(case) else 0
        self.l2_penalties = np.concatenate([l2 * scales**2, np.full(len(id_coefficients), self.id_l2), [0]])
        self.l1_penalties = np.pad((case["l1"] or 0) * scales, (0, len(id_coefficients) + 1))

    def compute_margins(self, point):
        return self.design @ point + self.offsets

    def evaluate_smooth_part(self, point):
        """Return the value and the gradient, without the L1 penalty."""
        margins = self.compute_margins(point)
        value = self.shares @ (np.logaddexp(0, margins) - self.labels * margins) + self.l2_penalties @ point**2 / 2
        return value, self.design.T @ (self.shares * (expit(margins) - self.labels)) + self.l2_penalties * point

    def compute_value(self, point):
        return self.evaluate_smooth_part(point)[0] + self.l1_penalties @ np.abs(point)

    def compute_hessian(self, point):
        probabilities = expit(self.compute_margins(point))
        curvatures = sparse.diags_array(self.shares * probabilities * (1 - probabilities))
        return (self.design.T @ (curvatures @ self.design)).toarray() + np.diag(self.l2_penalties)

    def find_optimum(self):
        """Take Newton steps. With an L1 penalty, continue by L-BFGS-B on the point's positive and negative parts."""
        point = np.append(np.zeros(len(self.model_point) - 1), -self.sampling_offset)
        for _ in range(30):
            gradient = self.evaluate_smooth_part(point)[1]
            step = np.linalg.lstsq(self.compute_hessian(point), gradient, rcond=1e-12)[0]
            point -= step
            if gradient @ step < 1e-14:
                break
        else:
            raise AssertionError("the reference solver did not converge in 30 steps")
        if not self.l1_penalties.any():
            return point

        def evaluate_parts(parts):
            value, gradient = self.evaluate_smooth_part(np.subtract(*np.split(parts, 2)))
            penalties = np.tile(self.l1_penalties, 2)
            return value + penalties @ parts, np.append(gradient, -gradient) + penalties

        start, options = np.maximum(np.append(point, -point), 0), {"ftol": 0, "gtol": 1e-10, "maxcor": 50}
        result = optimize.minimize(evaluate_parts, start, jac=True, bounds=optimize.Bounds(0), options=options)
        return np.subtract(*np.split(result.x, 2))

    def compute_standard_errors(self, point):
        """Return those of the dense columns, by name. The sample weights are frequencies."""
        covariance = np.linalg.pinv(self.compute_hessian(point), rcond=1e-12) / self.weights.sum()
        return dict(zip(self.dense_names, np.sqrt(np.diag(covariance)), strict=False))
