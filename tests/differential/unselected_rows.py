"""Rows of weight 0 with arbitrary cells. A worker stores the rows that `where` omits as such rows."""

import numpy as np

from tests.optimizer.driver import Driver, Shard

_CONSTANTS = 0.0, -1.0, 1e-60, 1.7e12, 3e38, -1e60, 1e90


class UnselectedRowDriver(Driver):
    """It inserts those rows into every shard. The plain solver never sees them."""

    def __init__(self, seed, **options):
        super().__init__(**options)
        self._generator = np.random.default_rng([seed, 5])

    def run_retrain(self, shards, **arguments):
        return super().run_retrain([insert_unselected_rows(shard, self._generator) for shard in shards], **arguments)


def insert_unselected_rows(shard, generator):
    row_count, feature_count = shard.features.shape
    count = int(generator.choice([1, row_count // 4 + 1, 2 * row_count + 1]))
    cells = generator.choice(_CONSTANTS, feature_count) * np.where(
        generator.random(feature_count) < 0.5, 1.0, generator.uniform(-1, 1, (count, feature_count))
    )
    indices = np.sort(generator.integers(row_count + 1, size=count))
    return Shard(
        np.insert(shard.features, indices, cells, axis=0),
        np.insert(shard.labels, indices, generator.integers(2, size=count)),
        np.insert(shard.weights, indices, 0.0),
        np.insert(shard.offsets, indices, 0.0),
        shard.site,
    )
