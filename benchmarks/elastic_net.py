"""`train` against Spark MLlib on a table with a vector column, and against glum or scikit-learn with an elastic net.

    python -m venv ~/peers && ~/peers/bin/pip install glum pyarrow pyspark
    taskset -c 0-3 python -m benchmarks.elastic_net spark glum --peer-python ~/peers/bin/python

Spark needs Java. Objectives are evaluated here, in float64, on the plain columns.
"""

import argparse
import json
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.training_runs import MAX_GAP, Run, generate_shards, list_files, time_command
from testing.reference import compute_objective, read_dataset

SPARK_PENALTIES = [(1e-3, 0.0), (5e-4, 5e-4)]
LIBRARY_PENALTIES = [(1e-6, 1e-6), (1e-6, 1e-5), (1e-6, 1e-4), (1e-4, 1e-3), (0.0, 1e-4)]
"""Pairs of l2 and l1."""


def call_peer(python, *arguments):
    command = [python, Path(__file__).with_name("elastic_net_fits.py"), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[-1])


def train_model(location, output_path, *options):
    """Return the run and the model's feature names."""
    seconds = time_command("train", location, "--output", output_path, *options)
    model = json.loads(output_path.read_text())
    return Run(seconds, [*model["coefficients"], model["intercept"]], model["round_count"]), model["feature_names"]


def compare_runs(name, own_runs, peer_runs, dataset, l2, l1, scales=1.0):
    """Print how the last runs differ, and return the excess of the own objective over the peer's."""
    points = np.array([own_runs[-1].point, peer_runs[-1].point])
    own, peer = (
        compute_objective(dataset, 0, point[:-1], point[-1]) + l2 / 2 * scaled @ scaled + l1 * np.abs(scaled).sum()
        for point, scaled in zip(points, points[:, :-1] * scales, strict=True)
    )
    for label, runs, point in zip(("detnewton", name), (own_runs, peer_runs), points, strict=True):
        times = " ".join(f"{run.seconds:.2f}" for run in runs)
        print(f"  {label}: {times} s, {runs[-1].iteration_count} iterations, {np.count_nonzero(point == 0)} zeros")
    difference = np.abs((points[0] - points[1])[:-1] * scales).max()
    print(f"  objective / peer's - 1 = {own / peer - 1:.1e}, largest difference of a coefficient {difference:.1e}")
    return own / peer - 1


def compare_with_spark(location, dataset, directory, arguments):
    table, python = directory / "vectors", arguments.peer_python
    call_peer(python, "write", location, "--output-directory", table)
    # MLlib standardizes with the sample variance. Its objective is the reference.
    scales, ratio = dataset.features.std(axis=0, ddof=1), len(dataset.labels) / (len(dataset.labels) - 1)
    for l2, l1 in SPARK_PENALTIES:
        print(f"standardized, l2 {l2:g}, l1 {l1:g}")
        own_runs, peer_runs, penalties = [], [], [f"--l2={l2}", f"--l1={l1}"]
        for _ in range(arguments.repeats):
            own_runs.append(train_model(table, directory / "model.json", "--standardize", *penalties)[0])
            peer_runs.append(Run(*call_peer(python, "spark", table, *penalties)))
        assert compare_runs("MLlib, defaults", own_runs, peer_runs, dataset, l2, l1, scales) <= MAX_GAP
        exact_run = Run(*call_peer(python, "spark", table, *penalties, "--tolerance=1e-13"))
        excess = compare_runs("MLlib, tol 1e-13", own_runs, [exact_run], dataset, l2, l1, scales)
        assert excess <= MAX_GAP + (ratio - 1) ** 2


def compare_with_library(library, location, dataset, directory, arguments):
    for l2, l1 in [arguments.penalty] if arguments.penalty else LIBRARY_PENALTIES:
        options = [location, directory / "model.json", f"--workers={arguments.workers}"]
        round_count = train_model(*options, f"--l2={l2 or 1e-6}")[0].iteration_count
        print(f"l2 {l2:g}, l1 {l1:g}; {round_count} rounds with l2 {l2 or 1e-6:g} alone")
        own_run = train_model(*options, f"--l2={l2}", f"--l1={l1}")[0]
        peer_run = Run(
            *call_peer(arguments.peer_python, library, location, f"--l2={l2}", f"--l1={l1}", "--tolerance=1e-9")
        )
        assert compare_runs(library, [own_run], [peer_run], dataset, l2, l1) <= MAX_GAP


COMPARISONS = {
    "spark": compare_with_spark,
    **{name: partial(compare_with_library, name) for name in ("glum", "scikit-learn")},
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("peers", nargs="+", choices=COMPARISONS)
    parser.add_argument("--peer-python", required=True, help="the interpreter of the peers' environment")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--features", type=int, default=100)
    parser.add_argument("--layout", default="shuffled", help="of `generate`")
    parser.add_argument("--workers", type=int, default=8, help="for the comparison with glum")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-directory", type=Path, help="use these Parquet files, with a column named label")
    parser.add_argument("--penalty", type=float, nargs=2, metavar=("L2", "L1"), help="for glum and scikit-learn")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        scratch_directory = Path(temporary_directory)
        data_directory = arguments.data_directory or scratch_directory / "data"
        if not arguments.data_directory:
            generate_shards(data_directory, 16, arguments.rows, arguments.features, f"--layout={arguments.layout}")
        feature_names = train_model(data_directory, scratch_directory / "model.json")[1]
        rows = read_dataset(list_files(data_directory), feature_names)
        for peer_name in arguments.peers:
            COMPARISONS[peer_name](data_directory, rows, scratch_directory, arguments)
