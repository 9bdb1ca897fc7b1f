"""Writes snapshots and their manifests into a data root."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from testing.commands import run_command
from testing.shards import build_columns, write_columns, write_shards


def write_file(path, columns, compression="none"):
    """Replace the file atomically. Without compression, its size does not depend on its values."""
    path.parent.mkdir(parents=True, exist_ok=True)
    options = {"compression": compression, "use_dictionary": False, "write_statistics": False}
    pq.write_table(pa.table(columns), temporary_path := path.with_name(".temporary"), **options)
    return temporary_path.replace(path)


def write_snapshot(root, files):
    paths = [write_file(root / "hour" / name, columns) for name, columns in files.items()]
    (root / "hour/_SUCCESS").touch()
    return paths


def write_manifest(snapshot, edit_manifest=lambda manifest: None):
    assert run_command("manifest", snapshot, "--write").returncode == 0
    manifest = json.loads((snapshot / "_manifest.json").read_text())
    edit_manifest(manifest)
    (snapshot / "_manifest.json").write_text(json.dumps(manifest))


def write_stated_time(snapshot, time):
    """Write a manifest with `time` as a pipeline would, without reading the files. Its sizes are upper bounds."""
    names = sorted(path.stem for path in snapshot.iterdir() if not path.name.startswith("_"))
    shards = [{"shard": name, "row_count": 10**6, "weight_sum": 10**6, "is_upper_bound": True} for name in names]
    (snapshot / "_manifest.json").write_text(json.dumps({"format_version": 1, "time": time, "shards": shards}))


def write_hour(root, hour, seed):
    write_columns(root / f"hour-{hour}/part.parquet", build_columns(seed=seed))
    (root / f"hour-{hour}/_SUCCESS").touch()


def write_snapshots(data_directory, snapshot_count):
    for hour in range(snapshot_count):
        write_shards(data_directory / f"hour-{hour}", seed=hour)
    return data_directory


def write_hours(data_directory, hour_count, unfit_hours):
    """Each of `unfit_hours` lacks 90% of its clicks."""
    for hour in range(hour_count):
        for shard in range(2):
            columns = build_columns(4000, seed=(hour, shard))
            if hour in unfit_hours:
                columns["label"] = columns["label"] * (np.arange(4000) % 10 == 0)
            write_columns(data_directory / f"hour-{hour}/shard-{shard}.parquet", columns)
    return data_directory


def deliver_snapshot(source, destination):
    (source / "_SUCCESS").touch()
    source.rename(destination)
