"""Snapshots that can be rewritten with a defect, and retrains of them."""

import os

import numpy as np

from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.formats.settings import DataSettings
from testing.retrains import run_retrain
from testing.shards import build_columns, write_columns

ROW_COUNT = 3000
DEFECTS = {
    "lost clicks": lambda columns: {"label": columns["label"] * (np.arange(ROW_COUNT) % 5 == 0)},
    "unrelated labels": lambda columns: {"label": np.roll(columns["label"], 1)},
    "other units": lambda columns: {"x1": 1e6 * columns["x1"]},
    "null cell": lambda columns: {"x2": [None, *columns["x2"][1:].tolist()]},
    "truncated file": lambda columns: {},
}


class Hours:
    """The snapshots in a data root. Each has two files."""

    def __init__(self, root):
        self.root, self.defects, self._write_count = root, {}, 0

    def list_paths(self, *snapshots):
        return [self.root / snapshot / f"part-{index}.parquet" for snapshot in snapshots for index in range(2)]

    def write_hour(self, number, defect=None, feature_count=4):
        snapshot = f"hour-{number}"
        (self.root / snapshot / "_manifest.json").unlink(missing_ok=True)
        for path in self.list_paths(snapshot):
            self._write_count += 1
            columns = build_columns(ROW_COUNT, 5, self._write_count)
            columns = {name: columns[name] for name in (*list(columns)[:feature_count], "label")}
            write_columns(path, columns | (DEFECTS[defect](columns) if defect else {}))
        if defect == "truncated file":
            os.truncate(path, 1000)
        (self.root / snapshot / "_SUCCESS").touch()
        self.defects[snapshot] = defect

    def add_manifest(self, snapshot):
        directory = str(self.root / snapshot)
        write_manifest(directory, DataSettings(), build_manifest(directory, DataSettings()))


def retrain_window(client, number, **settings):
    return run_retrain(client, f"hour-{number}", timeout_seconds=90, **settings)
