"""Time the whole `train` command on the same rows in the layouts that users' files have, and check each model.

Run from the repository root: taskset -c 0-15 python -m benchmarks.file_layouts --features 400
"""

import argparse
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.training_runs import (
    MAX_GAP,
    describe_runs,
    estimate_worst_gap,
    generate_shards,
    list_files,
    time_training,
)

SHARD_COUNT = 16


def widen_columns(table):
    """Return float64 features that float32 cannot represent."""
    features = table.drop_columns("label")
    columns = {name: features[name].to_numpy().astype(np.float64) * 1.1 for name in features.column_names}
    return pa.table(columns | {"label": table["label"]})


def rewrite_files(source, directory, transform=lambda table: table, **options):
    def rewrite_file(path):
        pq.write_table(transform(pq.read_table(path)), directory / path.name, **options)

    with ThreadPoolExecutor(SHARD_COUNT) as executor:
        list(executor.map(rewrite_file, list_files(source)))
    return [directory]


def merge_files(source, directory, *options):
    pq.write_table(pq.read_table(list_files(source)), directory / "all.parquet", use_dictionary=False)
    return [directory / "all.parquet", *options]


# Name -> a function that writes the files, and returns the arguments of `train`.
LAYOUTS = {
    "generated": lambda source, _directory: [source],
    "dictionary": rewrite_files,
    "zstd": lambda *paths: rewrite_files(*paths, compression="zstd", use_dictionary=False),
    "small-row-groups": lambda *paths: rewrite_files(*paths, row_group_size=5000),
    "float64": lambda *paths: rewrite_files(*paths, widen_columns),
    "one-file": merge_files,
    "one-file-16-workers": lambda *paths: merge_files(*paths, f"--workers={SHARD_COUNT}"),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as source_root:
        source = Path(source_root, "data")
        generate_shards(source, SHARD_COUNT, arguments.rows, arguments.features)
        for layout in arguments.layouts:
            with tempfile.TemporaryDirectory() as directory:
                location, *options = LAYOUTS[layout](source, Path(directory))
                os.sync()  # Otherwise the first commit's fsync waits for the files that were just written.
                runs = [time_training(location, *options) for _ in range(arguments.repeats)]
                gap = estimate_worst_gap(runs, location if location.is_dir() else source)
            print(f"{layout}: {describe_runs(runs, gap)}")
            assert gap <= MAX_GAP
