"""Small seeded Parquet shards."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit


def build_columns(row_count=2000, feature_count=5, seed=0):
    """Return float32 columns x0, x1, ... and an int8 `label`. The true model depends only on `feature_count`."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((feature_count, row_count), dtype=np.float32)
    coefficients = np.cos(np.arange(feature_count)) * np.sqrt(2 / feature_count)
    labels = generator.random(row_count) < expit(coefficients @ features - 1.5)
    return {f"x{index}": column for index, column in enumerate(features)} | {"label": labels.astype(np.int8)}


def write_columns(path, columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)
    return path


def write_shards(directory, shard_count=4, row_count=2000, feature_count=5, seed=0):
    """Write shard-0.parquet, shard-1.parquet, ... with `row_count` rows each, and return their paths."""
    return [
        write_columns(directory / f"shard-{index}.parquet", build_columns(row_count, feature_count, (seed, index)))
        for index in range(shard_count)
    ]
