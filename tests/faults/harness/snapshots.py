"""Hourly snapshots with Zipf-sized regional shards, sample weights and an uncentred column."""

from functools import cache

import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.special import expit

from testing.shards import write_columns

SHARD_COUNT = 12
SITE_COUNT = 3
SHARDS = [f"shard-{index:02}" for index in range(SHARD_COUNT)]
"""They hold 32.2%, 16.1%, 10.7%, 8.1%, ... and 2.7% of the rows."""
ID_SETTINGS = {"ids": ["ad", "campaign", "page"], "id_l2": 1e-3}
"""With this penalty only the frequent ids have a coarse column."""
CONVERSION_FILTER, COUNTRY_FILTER = "label = 1", "country IN ('de', 'fr') AND NOT x2 < -1"
ROW_FILTERS = {
    CONVERSION_FILTER: lambda frame: frame["label"] == 1,
    COUNTRY_FILTER: lambda frame: frame["country"].isin(["de", "fr"]) & (frame["x2"] >= -1),
}
"""Each `where` of the workload, as a function of a pandas frame."""
_COUNTRY_SHARES = {2: 0.0, 3: 0.02, SHARD_COUNT - 1: 0.95}
"""By shard index: the share of its rows in de and fr, which is otherwise 0.15."""
_LARGEST_ROW_COUNT = 12_000
_FEATURE_COUNT = 8
DISTINCT_HOUR_COUNT = 6
_FRESH_ROW_FACTOR = 12


def get_site(index):
    return f"site-{index % SITE_COUNT}"


def get_hour(snapshot):
    return int(snapshot.removeprefix("hour-"))


class Snapshots:
    """The hours repeat a few distinct contents through hard links, so that a long run needs little disk space."""

    def __init__(self, directory, seed, disks=None, site_partition=None):
        """`disks` maps further roots, such as a worker's disk, to the shards that they hold."""
        self.site_partition = site_partition
        """If set, each file's path names its site under this key."""
        self.root = directory / "snapshots"
        self._disks = (disks or {}) | {self.root: SHARDS}
        self._content_directory = directory / "contents"
        self.hour_count = 0
        self.row_factor = 1
        """Multiplies the rows that `write_contents` writes."""
        self.seed = seed
        self.write_contents()
        for root in self._disks:
            root.mkdir(parents=True)

    def write_contents(self, region_count=SITE_COUNT, has_ids=False, has_models=False):
        """With one region, all shards are samples of one distribution. Call it before the first snapshot."""
        for hour in range(DISTINCT_HOUR_COUNT):
            for index, shard in enumerate(SHARDS):
                path = self._content_directory / str(hour) / f"{shard}.parquet"
                columns = _build_columns(self.seed, hour, index, index % region_count, self.row_factor)
                ids = _build_id_columns(self.seed, hour, index, columns["label"]) if has_ids else {}
                others = _build_model_columns(self.seed, hour, index, columns) if has_models else {}
                write_columns(path, columns | ids | others)

    def create_snapshot(self, unreadable_shards=()):
        """Return the name of a new snapshot, which follows all earlier ones. Only `root` has `unreadable_shards`."""
        snapshot = f"hour-{self.hour_count}"
        self.hour_count += 1
        for root, shards in self._disks.items():
            (root / snapshot).mkdir()
            for shard, path in self.get_paths(snapshot).items():
                if shard in shards and (root == self.root or shard not in unreadable_shards):
                    directory = root / snapshot
                    if self.site_partition:
                        directory /= f"{shard}/{self.site_partition}={get_site(SHARDS.index(shard))}"
                        directory.mkdir(parents=True)
                    (directory / path.name).hardlink_to(path)
            (root / snapshot / "_SUCCESS").touch()
        return snapshot

    def get_paths(self, snapshot):
        """Return each shard's file. Snapshots of equal content have equal paths."""
        hour = get_hour(snapshot) % DISTINCT_HOUR_COUNT
        return {shard: self._content_directory / str(hour) / f"{shard}.parquet" for shard in SHARDS}


@cache
def draw_fresh_rows(seed, hour, where):
    """Return a large sample of the selected rows of an hour with ids. No file has any of them."""
    frames = []
    for index in range(SHARD_COUNT):
        columns = _build_columns(seed, hour % DISTINCT_HOUR_COUNT, index, index % SITE_COUNT, _FRESH_ROW_FACTOR, (3,))
        columns |= _build_id_columns(seed + 1, hour % DISTINCT_HOUR_COUNT, index, columns["label"])
        frames.append(pa.table(columns | _build_model_columns(seed + 1, hour, index, columns)).to_pandas())
    frame = pd.concat(frames)
    return frame[ROW_FILTERS[where](frame)] if where else frame


def _build_id_columns(seed, hour, shard_index, labels):
    """Ads are nested in campaigns, and each hour and each shard has some of its own."""
    generator = np.random.default_rng((seed, hour, shard_index, 1))
    ads = (160 * generator.random(len(labels)) ** (3 - labels)).astype(np.int64) + 3 * hour
    ads[:4] = 1000 + shard_index
    pages = (40 * generator.random(len(labels)) ** (2 + labels)).astype(np.int64)
    return {"ad": ads, "campaign": ads // 8, "page": pages}


def _build_model_columns(seed, hour, shard_index, columns):
    """`converted` is null in the rows without a click, and `country` in a tenth of the others than de and fr."""
    generator, row_count = np.random.default_rng((seed, hour, shard_index, 2)), len(columns["label"])
    conversions = generator.random(row_count) < expit(0.4 * columns["x1"] - 0.3 * columns["x3"] - 1)
    share = _COUNTRY_SHARES.get(shard_index, 0.15)
    shares = [share / 2, share / 2, 0.9 * (1 - share), 0.1 * (1 - share)]
    return {
        "converted": pa.array(conversions.astype(np.int8), mask=columns["label"] == 0),
        "country": pa.array(generator.choice(np.array(["de", "fr", "us", None]), row_count, p=shares), pa.string()),
    }


def _build_columns(seed, hour, shard_index, region_index, row_factor, extra_seed=()):
    region_generator = np.random.default_rng((seed, region_index))
    means, scales = region_generator.normal(0, 0.7, _FEATURE_COUNT), region_generator.lognormal(0, 0.6, _FEATURE_COUNT)
    generator = np.random.default_rng((seed, hour, shard_index, *extra_seed))
    row_count = row_factor * _LARGEST_ROW_COUNT // (shard_index + 1)
    features = means + scales * generator.standard_normal((row_count, _FEATURE_COUNT))
    coefficients = 0.3 * np.cos(np.arange(_FEATURE_COUNT) + 0.05 * hour)
    labels = generator.random(row_count) < expit(features @ coefficients - 2)
    features[:, 0] = 1000 + 0.05 * features[:, 0]
    columns = {f"x{index}": column for index, column in enumerate(features.T.astype(np.float32))}
    weights = generator.uniform(0.5, 1.5, row_count).astype(np.float32)
    return columns | {"label": labels.astype(np.int8), "weight": weights}
