"""The whole `train` command against load + fit of other libraries, alternately, on the same cores and files.

    python -m venv ~/peers && ~/peers/bin/pip install scikit-learn glum dask-glm pyarrow pyspark
    taskset -c 0-15 python -m benchmarks.peers --peer-python ~/peers/bin/python --features 400

Spark needs Java. Unset OPENBLAS_CORETYPE if it names an older processor.
The files are in the page cache, and every fit is cold.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

from benchmarks.training_runs import L2, MAX_GAP, Run, describe_runs, estimate_worst_gap, generate_shards, time_training

# LIBRARY:DTYPE:TOLERANCE. journal/measurements/peer-comparison.md has the sweep that chose these.
PEERS = ["scikit-learn:float32:1e-5", "glum:float32:1e-5", "dask-glm:float64:1e-1", "spark:float64:1e-9"]


def time_peer(python, peer, directory):
    command = [python, Path(__file__).with_name("peer_fits.py"), directory, str(L2), *peer.split(":")]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return Run(**json.loads(result.stdout.splitlines()[-1]))


def compare_with_peers(directory, arguments):
    own_runs, peer_runs = [], {peer: [] for peer in arguments.peers}
    for _ in range(arguments.repeats):
        own_runs.append(time_training(directory))
        for peer, runs in peer_runs.items():
            runs.append(time_peer(arguments.peer_python, peer, directory))
    own_seconds, own_gap = statistics.median(run.seconds for run in own_runs), estimate_worst_gap(own_runs, directory)
    print(f"detnewton: {describe_runs(own_runs, own_gap)}")
    for peer, runs in peer_runs.items():
        ratio = statistics.median(run.seconds for run in runs) / own_seconds
        print(f"{peer}: {describe_runs(runs, estimate_worst_gap(runs, directory))}, {ratio:.1f}x")
    assert own_gap <= MAX_GAP


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peer-python", required=True, help="the interpreter of the peers' environment")
    parser.add_argument("--peers", nargs="*", default=PEERS, metavar="LIBRARY:DTYPE:TOLERANCE")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-directory", type=Path, help="use these Parquet files, with a column named label")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        data_directory = arguments.data_directory or Path(temporary_directory, "data")
        if not arguments.data_directory:
            generate_shards(data_directory, 16, arguments.rows, arguments.features, f"--seed={arguments.seed}")
            os.sync()
        compare_with_peers(data_directory, arguments)
