"""Time `train`, `train --ids` and hourly retrains, with several workers and with one worker that has all cores.

To compare two commits, alternate between their checkouts with the same `--directory`. It also runs on release 0.5.0:
PYTHONPATH=. python -P NEWER_CHECKOUT/benchmarks/common_jobs.py --directory /var/tmp/common-jobs
"""

import argparse
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.pool_runs import SourceFile, link_snapshot, run_pool, run_retrain
from benchmarks.training_runs import (
    L2,
    MAX_GAP,
    describe_runs,
    estimate_worst_gap,
    generate_shards,
    list_files,
    time_command,
    time_training,
)
from detnewton import Model
from detnewton.cluster.topology import Topology

SHARD_COUNT = 16
HOUR_COUNT = 3
WORKER_OPTIONS = {"default workers": [], "1 worker": ["--workers=1"]}


def generate_data(directory, arguments):
    for hour in range(HOUR_COUNT):
        generate_shards(directory / f"hour-{hour}", SHARD_COUNT, arguments.rows, arguments.features, f"--hour={hour}")
    id_options = ["--id-columns=26", f"--id-values={arguments.rows // 10}"]
    generate_shards(directory / "ids", SHARD_COUNT, arguments.rows // 2, 13, *id_options)
    os.sync()


def read_source_file(path):
    table = pq.read_table(path, use_threads=False)
    features = np.array([column.to_numpy() for column in table.drop_columns("label").columns]).T
    return SourceFile(path, features, table["label"].to_numpy())


def measure_training(location, repeat_count):
    for name, options in WORKER_OPTIONS.items():
        runs = [time_training(location, *options) for _ in range(repeat_count)]
        gap = estimate_worst_gap(runs, location)
        print(f"train, {name}: {describe_runs(runs, gap)}", flush=True)
        assert gap <= MAX_GAP


def measure_id_training(location):
    """The gap is not checked. The objective, from the saved model's margins, is for comparison between commits."""
    table = pq.read_table(location)
    for name, options in WORKER_OPTIONS.items():
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "model.json")
            seconds = time_command(
                "train", location, "--ids=id*", f"--l2={L2}", f"--id-l2={L2}", "--output", path, *options
            )
            model = Model.load(path)
            margins = np.concatenate([model.compute_margins(batch) for batch in table.to_batches(2**13)])
            point = np.concatenate([model.coefficients, *(values for _, values in model.get_id_arrays().values())])
        objective = np.mean(np.logaddexp(0, margins) - table["label"].to_numpy() * margins) + L2 / 2 * point @ point
        print(
            f"train --ids, {name}: {seconds:.2f} s, {model.round_count} rounds,",
            f"{sum(model.ids.id_counts)} ids, objective {objective:.10f}",
            flush=True,
        )


def measure_retrains(directory, worker_counts):
    with ThreadPoolExecutor() as executor:
        paths_by_hour = [list_files(directory / f"hour-{hour}") for hour in range(HOUR_COUNT)]
        files_by_hour = [list(executor.map(read_source_file, paths)) for paths in paths_by_hour]
    for worker_count in worker_counts:
        with (
            tempfile.TemporaryDirectory(dir=directory) as pool_directory,
            run_pool(Topology(replica_count=3, pool_size=worker_count), Path(pool_directory)) as (_, client),
        ):
            for hour, files in enumerate(files_by_hour):
                snapshot = link_snapshot(Path(pool_directory, "data", f"hour-{hour}"), files)
                retrain = run_retrain(client, snapshot, files)
                print(f"pool of {worker_count}, hour {hour}: {retrain.describe()}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="the files are generated unless it exists")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 1], help="of each pool")
    parser.add_argument("--repeats", type=int, default=2, help="of `train` without ids")
    arguments = parser.parse_args()
    if not arguments.directory.exists():
        generate_data(arguments.directory, arguments)
    measure_training(arguments.directory / "hour-0", arguments.repeats)
    measure_id_training(arguments.directory / "ids")
    measure_retrains(arguments.directory.resolve(), arguments.workers)
