"""Tables for row filters, and a comparison with the model that a copy of only the selected rows gives."""

import json
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
from scipy.special import expit

from testing.commands import run_command

WRITERS = {
    "parquet": partial(pq.write_table, use_dictionary=["country", "user"]),
    "csv": pa.csv.write_csv,
    "arrow": pa.feather.write_feather,
}


def generate_columns(row_count, feature_count=5, seed=0):
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((feature_count, row_count), np.float32)
    margins = np.cos(np.arange(feature_count)) @ features * 2 / feature_count**0.5 - 1
    columns = {f"x{index}": values for index, values in enumerate(features)}
    return columns | {"label": (generator.random(row_count) < expit(margins)).astype(np.int8)}


def write_parts(directory, columns, part_count=4, is_selected=None, suffix="parquet"):
    """With `is_selected`, each part has only those of its rows."""
    table = pa.table(columns)
    directory.mkdir(parents=True)
    for index, rows in enumerate(np.array_split(np.arange(len(table)), part_count)):
        rows = rows if is_selected is None else rows[is_selected[rows]]
        WRITERS[suffix](table.take(rows), directory / f"part-{index}.{suffix}")
    (directory / "_SUCCESS").touch()
    return directory


def train_model(directory, *options):
    path = directory.with_name(f"{directory.name}.json")
    result = run_command("train", directory, "--output", path, *options)
    assert result.returncode == 0, result.stderr
    return json.loads(path.read_text())


def assert_same_model(model, expected, tolerance=2e-3):
    assert model["converged"]
    for key in "feature_names", "row_count", "coverage", "missing_shards", "encoding":
        assert model[key] == expected[key], key
    for key in "coefficients", "intercept":
        np.testing.assert_allclose(model[key], expected[key], atol=tolerance)


def compute_gap(model, columns, is_selected):
    """Return the relative gap on the selected rows, by Newton's method in NumPy."""
    labels = columns["label"][is_selected]
    matrix = np.column_stack([*(columns[name][is_selected] for name in model["feature_names"]), np.ones(len(labels))])
    point = np.array([*model["coefficients"], model["intercept"]])
    means, penalties = np.append(matrix[:, :-1].mean(axis=0), 0), np.append(np.full(len(point) - 1, model["l2"]), 0)
    matrix -= means
    point[-1] += means @ point
    objectives = []
    for _ in range(3):
        probabilities = expit(margins := matrix @ point)
        objectives.append(np.mean(np.logaddexp(0, margins) - labels * margins) + penalties @ point**2 / 2)
        hessian = (matrix.T * probabilities * (1 - probabilities)) @ matrix / len(labels) + np.diag(penalties)
        point -= np.linalg.solve(hessian, matrix.T @ (probabilities - labels) / len(labels) + penalties * point)
    return abs(objectives[0] / objectives[-1] - 1)
