"""The rows that a retrain was asked to train on, read from the Parquet files: their coverage and their optimum."""

from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from testing.reference import Dataset, compute_objective, read_dataset, solve_reference
from tests.faults.harness.snapshots import ROW_FILTERS, get_hour, get_site


@dataclass(frozen=True)
class DataFile:
    """Each shard of the workload is one file with one row group."""

    name: str
    """As models and round summaries list it."""
    age: int
    shard: str
    path: Path
    decay: float
    where: str | None = None

    @property
    def is_selected(self):
        return _select_rows(self.path, self.where)

    @property
    def weights(self):
        return self.decay * _read_weights(self.path)


@dataclass(frozen=True)
class Window:
    files: list[DataFile]

    def count_rows(self, splits):
        """Return how often the (age, shard, part, part_count) in `splits` hold each row, by the name of its file."""
        counts = {(file.age, file.shard): np.zeros(len(file.weights), int) for file in self.files}
        for age, shard, part, part_count in splits:
            rows = counts[age, shard]
            rows[len(rows) * part // part_count : len(rows) * (part + 1) // part_count] += 1
        return {file.name: counts[file.age, file.shard] for file in self.files}

    def compute_coverage(self, row_counts, is_lower_bound=False):
        """Return the least of the shares of selected rows and of their weight, in the window and its newest snapshot.

        With `is_lower_bound`, every row that is not covered counts as selected.
        """
        shares = []
        for files in (self.files, [file for file in self.files if file.age == 0]):
            is_covered = np.concatenate([row_counts[file.name] > 0 for file in files])
            weights = np.concatenate([file.weights for file in files])
            is_counted = np.concatenate([file.is_selected for file in files]) | (is_lower_bound & ~is_covered)
            is_covered, weights = is_covered[is_counted], weights[is_counted]
            shares += [is_covered.mean(), weights[is_covered].sum() / weights.sum()]
        return float(min(shares))


def find_window(snapshots, settings, suspended_sites=(), skipped_snapshots=()):
    """`settings` is the body of the retrain's request."""
    snapshot, files = settings["snapshot"], []
    names = (f"hour-{get_hour(snapshot) - age}" for age in range(settings.get("window", 1)))
    for age, name in enumerate(name for name in names if name not in skipped_snapshots):
        decay = 2 ** ((get_hour(name) - get_hour(snapshot)) / settings.get("half_life", np.inf))
        for index, (shard, path) in enumerate(snapshots.get_paths(name).items()):
            if get_site(index) not in suspended_sites:
                listed_name = f"{name}/{shard}" if age else shard
                files.append(DataFile(listed_name, age, shard, path, decay, settings.get("where")))
    return Window(files)


def compute_gap(files, model):
    """Return the model's relative distance from the optimal objective on `files`, by an independent solver."""
    sources = tuple((file.path, file.decay, file.where) for file in files)
    columns = tuple(model["feature_names"]), model["label"]
    dataset, optimum = _solve_optimum(sources, *columns, model["l2"], _list_origins(model))
    return compute_objective(dataset, model["l2"], restore_coefficients(model), model["intercept"]) / optimum - 1


def restore_coefficients(model):
    """Return the coefficients of the objective in docs/training.md, in which a missing cell is its column's origin."""
    coefficients = list(model["coefficients"])
    for value_index, indicator_index, origin in _list_origins(model):
        coefficients[indicator_index] -= coefficients[value_index] * origin
    return coefficients


def _list_origins(model):
    columns = [column for column in (model.get("encoding") or {}).get("columns", []) if "origin" in column]
    find_index = model["feature_names"].index
    return tuple((find_index(item["name"]), find_index(f"{item['name']}=missing"), item["origin"]) for item in columns)


@cache
def _read_weights(path):
    return pq.read_table(path, columns=["weight"])["weight"].to_numpy().astype(np.float64)


@cache
def _select_rows(path, where):
    if where is None:
        return np.ones(len(_read_weights(path)), bool)
    return ROW_FILTERS[where](pq.read_table(path).to_pandas()).to_numpy()


@cache
def _solve_optimum(sources, feature_names, label, l2, origins):
    weights = np.concatenate([decay * _read_weights(path) for path, decay, _ in sources])
    is_selected = np.concatenate([_select_rows(path, where) for path, _, where in sources])
    rows = read_dataset([path for path, *_ in sources], feature_names, label=label)
    dataset = Dataset(rows.features[is_selected], rows.labels[is_selected], weights[is_selected])
    for value_index, indicator_index, origin in origins:
        dataset.features[:, value_index] += origin * dataset.features[:, indicator_index]
    return dataset, compute_objective(dataset, l2, *solve_reference(dataset, l2))
