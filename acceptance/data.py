"""Seeded click data. Every shard is a pure function of its snapshot's description, so a record needs no data files."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit

LabelDefect = Literal["no_clicks", "clicks_missing", "site_clicks_missing", "clicks_inflated", "labels_shuffled"]
MAX_FEATURE_COUNT = 512
SITE_COUNT = 2


@dataclass(frozen=True)
class Snapshot:
    """One hour of data, with the settings that define its objective.

    Shards differ in size, column shifts and scales, and mean sample weight. Feature 0 is uncentred, every fourth
    feature is binary and absent from most shards, and every fifth is heavy-tailed.
    """

    name: str
    seed: int
    hour: int
    row_counts: tuple[int, ...]
    feature_ids: tuple[int, ...] = tuple(range(10))
    mean_weights: tuple[float, ...] | None = None
    has_offset: bool = False
    negative_sampling_rate: float = 1.0
    label_defect: LabelDefect | None = None

    @property
    def shard_names(self) -> list[str]:
        return [format_shard_name(index) for index in range(len(self.row_counts))]

    @property
    def feature_names(self) -> list[str]:
        return [f"f{feature_id}" for feature_id in self.feature_ids]

    def build_request(self, **settings: object) -> dict[str, object]:
        """Return the body of `POST /v1/retrains` for this snapshot, with further `settings`."""
        return {
            "snapshot": self.name,
            "weight": "weight" if self.mean_weights else None,
            "offset": "offset" if self.has_offset else None,
            "negative_sampling_rate": self.negative_sampling_rate,
            **settings,
        }


@dataclass(frozen=True)
class Rows:
    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray


def format_shard_name(shard_index: int) -> str:
    return f"part-{shard_index:02d}"


def compute_zipf_row_counts(shard_count: int, largest_row_count: int) -> tuple[int, ...]:
    return tuple(int(largest_row_count / rank**0.8) for rank in range(1, shard_count + 1))


def generate_weights(snapshot: Snapshot, shard_index: int) -> np.ndarray:
    row_count = snapshot.row_counts[shard_index]
    if snapshot.mean_weights is None:
        return np.ones(row_count)
    rng = np.random.default_rng([snapshot.seed, 1, snapshot.hour, shard_index])
    return rng.integers(0, 9, row_count) / 4 * snapshot.mean_weights[shard_index]


def generate_rows(snapshot: Snapshot, shard_index: int) -> Rows:
    row_count = snapshot.row_counts[shard_index]
    rng = np.random.default_rng([snapshot.seed, 2, snapshot.hour, shard_index])
    ids = np.array(snapshot.feature_ids)
    shifts, log_scales = np.random.default_rng([snapshot.seed, 3, shard_index]).normal(0, 0.4, (2, MAX_FEATURE_COUNT))
    values = rng.normal(size=(row_count, len(ids))) + 0.5 * rng.normal(size=(row_count, 1))
    values = values * np.exp(log_scales[ids]) + shifts[ids]
    is_binary, is_heavy_tailed = ids % 4 == 3, (ids % 5 == 4) & (ids % 4 != 3)
    values[:, is_binary] = (values[:, is_binary] > 0.8) & (ids[is_binary] % 3 == shard_index % 3)
    values[:, is_heavy_tailed] = np.exp(values[:, is_heavy_tailed] / 3) - 1
    base, drift = np.random.default_rng([snapshot.seed, 4]).normal(size=(2, MAX_FEATURE_COUNT))
    coefficients = (np.sign(base) + 0.3 * np.sin(0.2 * snapshot.hour) * drift)[ids] * 1.4 / np.sqrt(len(ids))
    offsets = rng.normal(0, 0.3, row_count) if snapshot.has_offset else np.zeros(row_count)
    labels = rng.random(row_count) < expit(values @ coefficients + offsets - 3.2)
    features = (values * 10.0 ** (ids % 3 - 1) + 1000.0 * (ids == 0)).astype(np.float32).astype(np.float64)
    labels = apply_label_defect(labels, snapshot.label_defect, shard_index, rng)
    return Rows(features, labels.astype(np.float64), generate_weights(snapshot, shard_index), offsets)


def apply_label_defect(
    labels: np.ndarray, defect: LabelDefect | None, shard_index: int, rng: np.random.Generator
) -> np.ndarray:
    if defect == "no_clicks":
        return np.zeros_like(labels)
    if defect == "clicks_missing" or (defect == "site_clicks_missing" and shard_index % SITE_COUNT == 1):
        return labels & (rng.random(len(labels)) < 0.25)
    if defect == "clicks_inflated":
        return labels | (rng.random(len(labels)) < 0.7)
    return rng.permutation(labels) if defect == "labels_shuffled" else labels


def build_table(snapshot: Snapshot, shard_index: int) -> pa.Table:
    rows = generate_rows(snapshot, shard_index)
    columns = dict(zip(snapshot.feature_names, rows.features.T.astype(np.float32), strict=True))
    columns["label"] = rows.labels.astype(np.int8)
    if snapshot.mean_weights:
        columns["weight"] = rows.weights
    if snapshot.has_offset:
        columns["offset"] = rows.offsets
    return pa.table(columns)


def replace_first_cell(table: pa.Table, column: str, value: float | None) -> pa.Table:
    values = pa.array([value, *table[column].to_pylist()[1:]], table[column].type)
    return table.set_column(table.column_names.index(column), column, values)


def write_table(table: pa.Table, path: Path) -> None:
    """Write a Parquet file that appears atomically."""
    temporary_path = path.with_name(f".{path.name}")
    pq.write_table(table, temporary_path)
    temporary_path.replace(path)
