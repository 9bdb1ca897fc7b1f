"""Seeded training problems of 1 to 3 consecutive hours, from synthetic generators or from a table."""

import functools
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.special import expit

from tests.differential.traits import POPULATION_TRAITS, SAMPLE_TRAITS, Rows

TRAITS = POPULATION_TRAITS | SAMPLE_TRAITS
TAGS = (*TRAITS, "tiny_l2", "zero_l2")
MULTIPLE_HOUR_TAGS = {"drift", "formerly_negligible_shard"}
REAL_DATA_TAGS = ("sorted_by_label", "sorted_by_feature", "repeated_rows", "extreme_weights", "tiny_l2", "zero_l2")
# Bounds row_count * feature_count ** 2, the cost of one Newton iteration.
MAX_ITERATION_COST = 5_000_000


@dataclass(frozen=True, eq=False)
class Shard:
    # Shape (row, feature), in np.longdouble. Each cell is exact in its column's entry of `Hour.feature_types`.
    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray
    site: str


@dataclass(frozen=True, eq=False)
class Hour:
    shards: list[Shard]
    l2: float
    feature_names: tuple[str, ...]
    feature_types: tuple[type, ...]

    def build_table(self, shard_index):
        """Return a shard as an Arrow table of the features, then `label`, `weight` and `offset`."""
        shard = self.shards[shard_index]
        columns = zip(self.feature_names, self.feature_types, shard.features.T, strict=True)
        features = {name: values.astype(feature_type) for name, feature_type, values in columns}
        return pa.table(features | {"label": shard.labels, "weight": shard.weights, "offset": shard.offsets})


@dataclass(frozen=True, eq=False)
class Problem:
    seed: int
    # Feature names, the shard count and each shard's site are the same in every hour.
    hours: list[Hour]
    l2: float
    tags: frozenset[str]
    description: str


def draw_normal_features(structure, noise, shape):
    return noise.normal(size=shape)


def draw_correlated_features(structure, noise, shape):
    loadings = structure.normal(size=(3, shape[1])) / np.sqrt(3)
    return noise.normal(size=(shape[0], 3)) @ loadings + 10 ** structure.uniform(-2, 0) * noise.normal(size=shape)


def draw_binary_features(structure, noise, shape):
    return noise.random(shape) < 10 ** structure.uniform(-2, -0.3, shape[1])


def draw_count_features(structure, noise, shape):
    return noise.poisson(structure.uniform(0.1, 3, shape[1]), shape)


def draw_one_hot_features(structure, noise, shape):
    """Return complete one-hot groups, each of which is collinear with the intercept."""
    groups = []
    for columns in np.array_split(np.arange(shape[1]), max(1, shape[1] // 6)):
        groups.append(noise.multinomial(1, structure.dirichlet(np.ones(len(columns))), shape[0]))
    return np.hstack(groups)


DISTRIBUTIONS = {
    "normal": draw_normal_features,
    "correlated": draw_correlated_features,
    "binary": draw_binary_features,
    "counts": draw_count_features,
    "one_hot": draw_one_hot_features,
}


def draw_log_uniform_integer(generator, low, high):
    return round(np.exp(generator.uniform(np.log(low), np.log(high))))


def draw_l2(generator, tags):
    if "zero_l2" in tags:
        return 0.0
    return float(generator.choice([1e-9, 1e-12, 1e-15] if "tiny_l2" in tags else [1e-6, 1e-6, 1e-4, 1e-2]))


def apply_traits(traits, tags, rows, seed, noise):
    """Apply the `traits` that `tags` selects, and return their descriptions."""
    return [
        f"{tag} ({apply_trait(rows, np.random.default_rng([seed, 2, *tag.encode()]), noise)})"
        for tag, apply_trait in traits.items()
        if tag in tags
    ]


def split_rows(rows, l2, feature_names):
    for column, feature_type in enumerate(rows.feature_types):
        rows.set_column(column, rows.features[:, column], feature_type)
    # Without both labels the intercept has no optimum.
    weighted = np.flatnonzero(rows.weights)
    if len(np.unique(rows.labels[weighted])) == 1:
        rows.labels[weighted[0]] ^= True
    arrays = (rows.features, rows.labels.astype(np.int8), rows.weights, rows.offsets)
    shards = [
        Shard(*(array[rows.shard_indices == shard_index] for array in arrays), f"site-{site}")
        for shard_index, site in enumerate(rows.shard_sites)
    ]
    return Hour(shards, l2, feature_names, tuple(rows.feature_types))


def assemble_problem(seed, generator, tags, source, feature_names, max_row_count, draw_rows):
    """Draw a sharding and the hours. `draw_rows(noise, row_count)` returns (features, their types, labels or None)."""
    feature_count = len(feature_names)
    max_row_count = min(max_row_count, 20_000, MAX_ITERATION_COST // feature_count**2)
    row_count = draw_log_uniform_integer(generator, min(500, max_row_count), max_row_count)
    shard_count = generator.integers(2, 41)
    shard_sites = generator.permutation(np.arange(shard_count) % generator.integers(1, 5))
    shares = np.sort(generator.lognormal(0, generator.choice([0.1, 0.6, 1.5]), shard_count))
    hour_count = generator.integers(2 if tags & MULTIPLE_HOUR_TAGS else 1, 4)
    coefficients = generator.normal(0, generator.choice([0.5, 1.5, 4]) / np.sqrt(feature_count), feature_count)
    intercept, l2 = generator.uniform(-4, 0.5), draw_l2(generator, tags)
    hours = []
    for hour_index in range(hour_count):
        noise = np.random.default_rng([seed, 3, hour_index])
        shard_sizes = 1 + noise.multinomial(max(row_count - shard_count, 0), shares / shares.sum())
        features, feature_types, labels = draw_rows(noise, shard_sizes.sum())
        rows = Rows(
            hour_index=hour_index,
            features=features.astype(np.longdouble),
            feature_types=list(feature_types),
            shard_indices=np.repeat(np.arange(shard_count), shard_sizes),
            shard_sites=shard_sites,
            weights=np.ones(len(features)),
            offsets=np.zeros(len(features)),
            labels=labels,
            coefficients=coefficients.copy(),
            intercept=intercept,
        )
        details = apply_traits(POPULATION_TRAITS, tags, rows, seed, noise)
        if labels is None:
            margins = (rows.features @ rows.coefficients).astype(float)
            rows.labels = noise.random(rows.row_count) < expit(
                margins - np.median(margins) + rows.intercept + rows.offsets
            )
        details += apply_traits(SAMPLE_TRAITS, tags, rows, seed, noise)
        hours.append(split_rows(rows, l2, feature_names))
    summary = (
        f"seed {seed}: {source}, {hour_count} hours of {row_count} x {feature_count}, "
        f"{shard_count} shards in {len(set(shard_sites))} sites, l2 = {l2:g}"
    )
    return Problem(seed, hours, l2, frozenset(tags or {"plain"}), "; ".join([summary, *details]))


def generate_problem(seed, excluded_tags=()):
    """Return a synthetic problem. Any len(TAGS) + 2 consecutive seeds include every tag, and plain data twice."""
    generator, all_tags = np.random.default_rng([seed, 0]), [tag for tag in TAGS if tag not in excluded_tags]
    tag_index = seed % (len(all_tags) + 2)
    tags = set()
    if tag_index < len(all_tags):
        tags = {all_tags[tag_index], *generator.choice(all_tags, generator.choice([0, 0, 1, 1, 2, 4])).tolist()}
        tags |= {"tiny_l2"} if generator.random() < 0.15 else set()
        if {"tiny_l2", "zero_l2"} <= tags:
            tags.remove("zero_l2" if all_tags[tag_index] == "tiny_l2" else "tiny_l2")
    distribution = generator.choice(["normal", *DISTRIBUTIONS])
    feature_count = draw_log_uniform_integer(generator, 2, 40)
    feature_type = np.float32 if generator.random() < 0.3 else np.float64

    def draw_rows(noise, row_count):
        features = DISTRIBUTIONS[distribution](np.random.default_rng([seed, 1]), noise, (row_count, feature_count))
        return features, [feature_type] * feature_count, None

    feature_names = tuple(f"feature_{index:02}" for index in range(feature_count))
    return assemble_problem(seed, generator, tags, f"{distribution} features", feature_names, 20_000, draw_rows)


@functools.cache
def load_table(path):
    """Return (features, labels). Timestamps become int64 nanoseconds, and other text becomes one-hot columns."""
    frame = pd.read_parquet(path) if path.suffix == ".parquet" else pd.read_csv(path)
    labels = frame.pop("label" if "label" in frame else "click").to_numpy() > 0
    if "timestamp" in frame:
        frame["timestamp"] = pd.to_datetime(frame["timestamp"], format="ISO8601").dt.as_unit("ns").astype(np.int64)
    return pd.get_dummies(frame, dtype=np.int64), labels


def generate_real_problem(path, seed):
    """Return a problem drawn from a Parquet or CSV table whose label column is named `label` or `click`."""
    frame, labels = load_table(Path(path))
    generator = np.random.default_rng([seed, 4])
    tags = {"real", *generator.choice(REAL_DATA_TAGS, generator.integers(3)).tolist()}
    tags -= {"tiny_l2"} if "zero_l2" in tags else set()
    feature_count = draw_log_uniform_integer(generator, 2, min(40, frame.shape[1]))
    # Adjacent columns keep one-hot groups complete, and consecutive rows keep the table's drift.
    column_order = np.roll(np.arange(frame.shape[1]), generator.integers(frame.shape[1]))
    frame = frame.iloc[
        :, (column_order if generator.random() < 0.5 else generator.permutation(column_order))[:feature_count]
    ]
    feature_types = [np.float64 if dtype.kind == "f" else np.int64 for dtype in frame.dtypes]
    features = np.column_stack([frame[name].to_numpy().astype(np.longdouble) for name in frame])
    is_shuffled = generator.random() < 0.5

    def draw_rows(noise, row_count):
        indices = noise.permutation(len(labels)) if is_shuffled else np.arange(len(labels))
        indices = indices.take(noise.integers(len(labels)) + np.arange(row_count), mode="wrap")
        return features[indices], feature_types, labels[indices]

    source = f"{'shuffled' if is_shuffled else 'consecutive'} rows of {Path(path).name}"
    return assemble_problem(seed, generator, tags, source, tuple(frame.columns), len(labels), draw_rows)
