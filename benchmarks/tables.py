"""Delta Lake and Iceberg: the time of `train` against plain Parquet, and the planning of one hour of a large table.

Run from the repository root: python -m benchmarks.tables
"""

import argparse
import json
import logging
import tempfile
import time
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, convert_to_deltalake
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from benchmarks.training_runs import L2, generate_shards, time_command
from detnewton import Model
from detnewton.config.coordinator import SnapshotSettings
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.nodes.coordinator.inputs.window import list_window

NAMES = [f"x{index}" for index in range(32)]
SCHEMA = pa.schema([*((name, pa.float32()) for name in NAMES), ("dt", pa.string()), ("hour", pa.int32())])
PATTERN = "dt=%Y-%m-%d/hour=%H"
START_TIME = datetime(2027, 1, 1, tzinfo=UTC)


def create_iceberg_table(directory, schema):
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("ads")
    return catalog.create_table("ads.clicks", schema)


def compare_training(directory, arguments):
    """All three read the same files."""
    generate_shards(directory / "generated", arguments.shards, arguments.rows, arguments.features)
    paths = sorted((directory / "generated").rglob("*.parquet"))
    (directory / "delta").mkdir()
    for path in paths:
        (directory / "delta" / path.name).hardlink_to(path)
    convert_to_deltalake(directory / "delta")
    (table := create_iceberg_table(directory, pq.read_schema(paths[0]))).add_files(list(map(str, paths)))
    locations = {"Parquet": paths[0].parent, "Delta": directory / "delta", "Iceberg": table.metadata_location}

    def time_training(location, options):
        path = directory / "model.json"
        return time_command("train", location, f"--l2={L2}", "--output", path, *options), Model.load(path)

    for options in [], ["--holdout-fraction=0.01"]:
        runs = [
            [time_training(item, options) for item in locations.values()]
            for _ in range(arguments.warmups + arguments.repeats)
        ]
        seconds = np.array([[run[0] for run in row] for row in runs[arguments.warmups :]])
        for name, (_, model), column in zip(locations, runs[-1], seconds.T, strict=True):
            assert model.converged and (
                options or np.allclose(model.coefficients, runs[0][0][1].coefficients, atol=1e-3)
            )
            ratio = np.median(column) / np.median(seconds[:, 0])
            print(" ".join(["train", name, *options]), f"{np.sort(column).round(2)} s, ratio {ratio:.2f}", flush=True)


def iterate_hours(hour_count, file_count):
    for index in range(hour_count):
        instant = START_TIME + timedelta(hours=index)
        paths = [f"{instant:{PATTERN}}/{uuid.uuid4()}.parquet" for _ in range(file_count)]
        yield {"dt": f"{instant:%F}", "hour": instant.hour}, paths


def write_delta_log(directory, hour_count, file_count):
    """Yield the root before and after the last hour's commit. The checkpoint is 10 commits old."""
    DeltaTable.create(directory, SCHEMA, partition_by=["dt", "hour"])
    generator = np.random.default_rng(0)

    def format_action(path, values):
        bounds = {
            key: dict(zip(NAMES, generator.normal(size=32).round(6).tolist(), strict=True))
            for key in ("minValues", "maxValues")
        }
        statistics = json.dumps({"numRecords": 10**6, **bounds, "nullCount": dict.fromkeys(NAMES, 0)})
        fields = {"path": path, "size": 10**8, "modificationTime": 0, "dataChange": True, "stats": statistics}
        return json.dumps({"add": fields | {"partitionValues": {key: str(value) for key, value in values.items()}}})

    for version, (values, paths) in enumerate(iterate_hours(hour_count, file_count), 1):
        lines = (format_action(path, values) for path in paths)
        (directory / f"_delta_log/{version:020d}.json").write_text("\n".join(lines))
        if version == hour_count - 10:
            DeltaTable(directory).create_checkpoint()
        if version >= hour_count - 1:
            yield str(directory)


def write_iceberg_log(directory, hour_count, file_count):
    """Each of the last two hours has a manifest, and each earlier day, as after a merge.

    Only those two have column statistics, which take long to write.
    """
    with (table := create_iceberg_table(directory, SCHEMA)).update_spec() as update:
        update.add_identity("dt").add_identity("hour")
    fields = {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET}
    fields |= {"record_count": 10**6, "file_size_in_bytes": 10**8}
    files = []
    for version, (values, paths) in enumerate(iterate_hours(hour_count, file_count), 1):
        if version >= hour_count - 1:
            fields |= dict.fromkeys(["lower_bounds", "upper_bounds"], dict.fromkeys(range(1, 33), bytes(4)))
            fields |= dict.fromkeys(
                ["column_sizes", "value_counts", "null_value_counts"], dict.fromkeys(range(1, 33), 9)
            )
        partition = Record(*values.values())
        files += [DataFile.from_args(file_path=f"{directory}/{path}", partition=partition, **fields) for path in paths]
        if version % 24 == 12 or version >= hour_count - 2:
            with table.transaction() as transaction, transaction.update_snapshot().fast_append() as snapshot:
                while files:
                    snapshot.append_data_file(files.pop())
        if version >= hour_count - 1:
            yield table.metadata_location


def time_planning(root, file_count, window):
    """Return the seconds in which a leader finds the newest hour and lists its window."""
    config, start_time = SnapshotSettings(root=root, completion="job-commit"), time.perf_counter()
    name, _ = find_newest_snapshot(create_location(config), "_SUCCESS", PATTERN, None)
    spec = RetrainSpec(snapshot=name, manifest=[], settings=TrainingSettings(window=window), snapshot_pattern=PATTERN)
    assert [len(item.listed_files) for item in list_window(config, spec).snapshots] == [file_count] * window
    return time.perf_counter() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["train", "delta", "iceberg"])
    for name, default in {"rows": 8_000_000, "features": 100, "shards": 32, "repeats": 5, "warmups": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in {"hours": 1000, "files-per-hour": 500, "window": 24}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    logging.getLogger("pyiceberg").setLevel(logging.ERROR)  # It warns of each column without statistics.
    for case in arguments.cases:
        with tempfile.TemporaryDirectory() as directory:
            if case == "train":
                compare_training(Path(directory), arguments)
                continue
            write_log, file_count = (
                {"delta": write_delta_log, "iceberg": write_iceberg_log}[case],
                arguments.files_per_hour,
            )
            roots = write_log(Path(directory), arguments.hours, file_count)
            for subject in "the first hour of a leader", "the next hour":
                print(f"plan {case}, {subject}: {time_planning(root := next(roots), file_count, 1):.2f} s", flush=True)
            seconds = time_planning(root, file_count, arguments.window)
            print(f"plan {case}, a window of {arguments.window}: {seconds:.2f} s", flush=True)


if __name__ == "__main__":
    main()
