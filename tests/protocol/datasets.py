"""Small seeded data sets."""

import numpy as np
from scipy.special import expit

from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.formats.reports import RetrainState
from tests.protocol.simulation import compute_model_gap, generate_shards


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
