"""Small seeded data sets, and the comparison with the independent solver."""

import numpy as np

from detnewton.datasets.synthetic.spec import SyntheticSpec
from tests.differential import plain_newton
from tests.optimizer.driver import Driver, Shard, generate_shards
from tests.training.datasets import generate_rows

__all__ = ["assert_optimal", "generate_hour", "generate_rows", "split_rows", "train_optimal"]


def split_rows(features, labels, shard_count, weights=None):
    parts = np.array_split(np.arange(len(labels)), shard_count)
    return [Shard(features[part], labels[part], None if weights is None else weights[part]) for part in parts]


def generate_hour(hour=0, *, shard_count=20, rows_per_shard=4000, feature_count=20, **options):
    sizes = {"shard_count": shard_count, "rows_per_shard": rows_per_shard, "feature_count": feature_count}
    return generate_shards(SyntheticSpec(hour=hour, **sizes, **options))


def assert_optimal(result, shards):
    """The retrain converged, and the gap bound that it states is true."""
    model = result.model
    assert model.converged, result.updates[-1].failure
    exact_shards = [
        Shard(
            shard.features.astype(np.longdouble),
            shard.labels.astype(np.int8),
            np.ones(len(shard.labels)) if shard.weights is None else shard.weights,
            np.zeros(len(shard.labels)) if shard.offsets is None else shard.offsets,
        )
        for shard in shards
    ]
    # The duality certificate holds from any start. Without one, `compute_gap` solves again from the cold start.
    parameters = model.coefficients, model.intercept
    optimum = plain_newton.solve_newton(exact_shards, model.l2, parameters)
    gap = plain_newton.compute_gap(exact_shards, model.l2, *parameters, optimum if optimum.converged else None)
    assert gap <= model.gap_bound + 2e-13 <= 1.0001e-8


def train_optimal(features, labels, shard_count=4, weights=None, driver=None, **options):
    shards = split_rows(features, labels, shard_count, weights)
    result = (driver or Driver()).run_retrain(shards, **options)
    assert_optimal(result, shards)
    return result.model
