"""detnewton against load + fit of other libraries, alternately, on the same cores and files.

    python -m venv ~/peers && ~/peers/bin/pip install scikit-learn glum dask-glm pyarrow pyspark
    taskset -c 0-3 python -m benchmarks.peers --peer-python ~/peers/bin/python --features 400

Each program fits one hour cold, and then the next from that model if it can. `train` is timed as a whole command,
and so is `retrain` on a new local cluster. The files are in the page cache. Spark needs Java.
Unset OPENBLAS_CORETYPE if it names an older processor.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.training_runs import (
    L2,
    MAX_GAP,
    Run,
    build_run,
    describe_runs,
    estimate_worst_gap,
    generate_shards,
    time_command,
    time_training,
)
from benchmarks.warm_worker import cache_files, link_snapshots
from testing.cluster import run_cluster

# LIBRARY:DTYPE:TOLERANCE. journal/measurements/peer-comparison.md has the sweep that chose these.
PEERS = ["scikit-learn:float32:1e-5", "glum:float32:1e-5", "dask-glm:float64:1e-1", "spark:float64:1e-9"]
CORES_PER_WORKER = 2


def time_peer(python, peer, hours):
    command = [python, Path(__file__).with_name("peer_fits.py"), str(L2), *peer.split(":"), *hours]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return [Run(**json.loads(line)) for line in result.stdout.splitlines() if line.startswith('{"seconds"')]


def time_train_commands(hours, directory):
    cold_run = time_training(hours[0], model_path=directory / "cold.json")
    return cold_run, time_training(hours[1], f"--warm-start={directory / 'cold.json'}")


def time_retrain_commands(hours, directory):
    worker_count, runs = max(1, len(os.sched_getaffinity(0)) // CORES_PER_WORKER), []
    sources = link_snapshots(hours, directory / "data", len(hours))
    with run_cluster(directory / "data", directory / "state", f"--workers={worker_count}") as cluster:
        for snapshot, source in sources.items():
            options = f"--state-directory={directory / 'state'}", f"--l2={L2}", "--wait"
            seconds = time_command("retrain", snapshot, *options)
            runs.append(build_run(seconds, json.loads(cluster.client.get_model().encode_json()), source))
    return runs


def compare_with_peers(hours, arguments):
    runs = [defaultdict(list) for _ in hours]  # For each hour, by program.

    def add_runs(program, hour_runs):
        for runs_by_program, run in zip(runs, hour_runs, strict=False):
            runs_by_program[program].append(run)

    for _ in range(arguments.repeats):
        for hour in hours:
            cache_files(hour)
        with tempfile.TemporaryDirectory() as directory:
            add_runs("train", time_train_commands(hours, Path(directory)))
            add_runs("retrain", time_retrain_commands(hours, Path(directory)))
        for peer in arguments.peers:
            add_runs(peer, time_peer(arguments.peer_python, peer, hours))
    for start, hour, runs_by_program in zip(("cold", "warm"), hours, runs, strict=True):
        medians = {
            program: statistics.median(run.seconds for run in items) for program, items in runs_by_program.items()
        }
        for program, items in runs_by_program.items():
            gap, is_peer = estimate_worst_gap(items[-1:], hour), program in arguments.peers
            ratios = "".join(
                f", {medians[program] / medians[own]:.1f}x {own}" for own in ("train", "retrain") if is_peer
            )
            print(f"{start} {program}: {describe_runs(items, gap)}{ratios}", flush=True)
            assert is_peer or gap <= MAX_GAP


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peer-python", required=True, help="the interpreter of the peers' environment")
    parser.add_argument("--peers", nargs="*", default=PEERS, metavar="LIBRARY:DTYPE:TOLERANCE")
    parser.add_argument("--file-layout", choices=["plain", "spark", "zstd"], default="spark")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--hours", nargs=2, type=Path, metavar="DIRECTORY", help="instead of generated files")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        hours = arguments.hours or [Path(temporary_directory, f"hour-{hour}") for hour in range(2)]
        for hour, path in enumerate([] if arguments.hours else hours):
            options = f"--seed={arguments.seed}", f"--hour={hour}", f"--file-layout={arguments.file_layout}"
            generate_shards(path, arguments.files, arguments.rows, arguments.features, *options)
        compare_with_peers(hours, arguments)
