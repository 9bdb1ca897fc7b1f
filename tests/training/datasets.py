"""Small seeded data sets."""

from dataclasses import replace

import numpy as np
from scipy.special import expit

from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.formats.reports import RetrainState
from tests.training.simulated_worker import FULL_SHARE_BYTES, WorkerSpec
from tests.training.simulation import compute_model_gap, generate_shards


def generate_rows(row_count=20_000, feature_count=6, seed=0, intercept=-2.5, strength=1.0):
    generator = np.random.default_rng(seed)
    features = generator.normal(size=(row_count, feature_count))
    margins = features @ np.linspace(-strength, strength, feature_count) + intercept
    return features, (generator.random(row_count) < expit(margins)).astype(float)


def generate_hour(hour=0, *, shard_count=20, rows_per_shard=4000, feature_count=20, **options):
    return generate_shards(
        SyntheticSpec(
            shard_count=shard_count, rows_per_shard=rows_per_shard, feature_count=feature_count, hour=hour, **options
        )
    )


def assert_optimal(result, shards):
    """The retrain was published, at the optimum, and the gap bound that it states is true."""
    assert result.outcome.state is RetrainState.PUBLISHED, result.outcome.reason
    assert result.model.converged
    assert compute_model_gap(result.model, shards) <= result.model.gap_bound + 1e-13 <= 1.0001e-8


def generate_large_hour(hour=0, *, worker_count=24, site_count=3, hour_bytes=FULL_SHARE_BYTES, **options):
    """Return one small file for each worker, whose modelled size is `hour_bytes`."""
    options = {"rows_per_shard": 3200, "feature_count": 6, "click_rate": 0.1} | options
    files = generate_hour(hour, shard_count=worker_count, site_count=site_count, **options)
    return {path: replace(rows, byte_count=hour_bytes) for path, rows in files.items()}


def create_pool(files, reader_count=None):
    """Return one worker for each file. With `reader_count`, only that many of a site's workers can read each file."""
    workers = []
    for site in sorted({rows.site for rows in files.values()}):
        paths = [path for path, rows in files.items() if rows.site == site]
        for index in range(len(paths)):
            readable = reader_count and frozenset(paths[index - offset] for offset in range(reader_count))
            workers.append(WorkerSpec(f"{site}:{index}", site, paths=readable))
    return workers
