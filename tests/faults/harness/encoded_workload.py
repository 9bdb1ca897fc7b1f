"""A workload for a pool: an encoded model on many small files with a manifest, whose reads can hang."""

import contextlib
import functools
import shutil
from pathlib import Path

import numpy as np
from scipy.special import expit

from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.formats.settings import DataSettings
from detnewton.readers.stores.data_file import DataFile
from testing.shards import write_columns
from tests.faults.harness.waiting import block_while_exists

SHARDS = [f"small-{index:03}" for index in range(400)]
SETTINGS = {"missing": "indicator", "categorical": ["device"]}
_DEVICES = ["desktop", "phone", "tablet"]
_ROW_COUNT = 40
_DISTINCT_HOUR_COUNT = 2


class EncodedSnapshots:
    """Has the interface of `Snapshots`. The checker gets files that hold the encoded features as plain columns."""

    def __init__(self, cluster, seed, changes_encoding=False):
        """With `changes_encoding`, a few shards of every other hour have a further category, and nulls in `x0`."""
        self.root, self.hour_count = cluster.snapshots.root, 0
        self._roots = [*(Path(worker.data_directory) for worker in cluster.workers.values()), self.root]
        self._directory = cluster.directory / "encoded-contents"
        settings = DataSettings(weight="weight")
        for hour in range(_DISTINCT_HOUR_COUNT):
            for index, shard in enumerate(SHARDS):
                stored, encoded = _build_columns(np.random.default_rng((seed, hour, index)))
                if changes_encoding and hour:
                    _add_features(stored, encoded, row_count=3 * (index % 100 == 0))
                write_columns(self._directory / f"stored-{hour}" / f"{shard}.parquet", stored)
                write_columns(self._directory / f"encoded-{hour}" / f"{shard}.parquet", encoded)
            directory = str(self._directory / f"stored-{hour}")
            write_manifest(directory, settings, build_manifest(directory, settings))

    def create_snapshot(self, unreadable_shards=()):
        snapshot, source = (
            f"hour-{self.hour_count}",
            self._directory / f"stored-{self.hour_count % _DISTINCT_HOUR_COUNT}",
        )
        self.hour_count += 1
        for root in self._roots:
            shutil.copytree(source, root / snapshot, copy_function=lambda path, link: Path(link).symlink_to(path))
            (root / snapshot / "_SUCCESS").touch()
        return snapshot

    def get_paths(self, snapshot):
        hour = int(snapshot.removeprefix("hour-")) % _DISTINCT_HOUR_COUNT
        return {shard: self._directory / f"encoded-{hour}" / f"{shard}.parquet" for shard in SHARDS}


def _build_columns(generator):
    x0, x1 = generator.standard_normal((2, _ROW_COUNT), np.float32)
    is_missing, devices = generator.random(_ROW_COUNT) < 0.1, generator.choice(_DEVICES, _ROW_COUNT)
    labels = generator.random(_ROW_COUNT) < expit(0.8 * x0 - 0.5 * x1 + 0.4 * (devices == "phone") - 1.5)
    weights = generator.uniform(0.5, 1.5, _ROW_COUNT).astype(np.float32)
    shared = {"x0": x0, "label": labels.astype(np.int8), "weight": weights}
    indicators = {f'device="{name}"': devices == name for name in _DEVICES} | {"device=other": devices == ""}
    encoded = {"x1": np.where(is_missing, 0, x1), "x1=missing": is_missing} | indicators
    return shared | {"x1": np.where(is_missing, np.nan, x1), "device": devices}, shared | encoded


def _add_features(stored, encoded, row_count):
    """Give the first `row_count` rows the device "watch" and a null in `x0`."""
    is_changed = np.arange(_ROW_COUNT) < row_count
    stored["device"] = np.where(is_changed, "watch", stored["device"])
    stored["x0"], encoded["x0"] = (np.where(is_changed, value, stored["x0"]) for value in (np.nan, 0))
    encoded |= {f'device="{name}"': stored["device"] == name for name in (*_DEVICES, "watch")}
    encoded["x0=missing"] = is_changed


def install_hangs(directory):
    """Make a node's reads of a shard block while `hang_reads` lasts."""

    def wrap_method(method):
        @functools.wraps(method)
        def call_after_hang(file, *arguments):
            block_while_exists(directory / f"hung-{Path(file.path).stem}")
            return method(file, *arguments)

        return call_after_hang

    for name in ("open_input", "open_stream", "read_blocks", "check_unchanged"):
        setattr(DataFile, name, wrap_method(getattr(DataFile, name)))


@contextlib.asynccontextmanager
async def hang_reads(cluster, shard):
    """Yield a function that returns whether a read of `shard` has blocked."""
    flag = cluster.directory / f"hung-{shard}"
    flag.with_suffix(".blocked").unlink(missing_ok=True)
    flag.touch()
    try:
        yield flag.with_suffix(".blocked").exists
    finally:
        flag.unlink()
