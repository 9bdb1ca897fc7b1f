"""Time the whole `detnewton train` command, from process start to exit, and check the model independently.

Run from the repository root: taskset -c 0-15 python -m benchmarks.train_command 2Mx100 2Mx400
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton import Model
from tests.support.commands import COMMAND
from tests.support.reference import read_dataset

# Name -> (options of `generate`, options of `train`).
CASES = {
    "tiny": ("--shards=2 --rows-per-shard=1000 --features=5", ""),
    "2Mx100": ("--shards=16 --rows-per-shard=125000 --features=100 --click-rate=0.02", ""),
    "2Mx400": ("--shards=16 --rows-per-shard=125000 --features=400 --click-rate=0.02", ""),
    "1000-workers": ("--shards=1000 --rows-per-shard=1500 --features=100", "--replicas=3"),
}


def estimate_model_gap(model, paths):
    """Read one file at a time."""
    point = np.append(model.coefficients, model.intercept)
    datasets = (read_dataset([path], model.feature_names) for path in paths)
    return estimate_gap(point, model.l2, (sum_derivatives(data.features, data.labels, point) for data in datasets))


def run_case(name, directory, repeat_count):
    generate_options, train_options = CASES[name]
    subprocess.run([*COMMAND, "generate", directory / "data", *generate_options.split()], check=True)
    command = [*COMMAND, "train", directory / "data", "--l2=1e-6", "--output", directory / "model.json"]
    durations, models = [], []
    for _ in range(1 + repeat_count):
        start = time.perf_counter()
        subprocess.run([*command, *train_options.split()], check=True, capture_output=True)
        durations.append(time.perf_counter() - start)
        models.append(Model.load(directory / "model.json"))
    distinct_models = {tuple(model.coefficients): model for model in models}.values()
    gap = max(estimate_model_gap(model, sorted((directory / "data").glob("*.parquet"))) for model in distinct_models)
    times = ", ".join(f"{duration:.2f}" for duration in durations[1:])
    print(f"{name}: {times} s (warm-up {durations[0]:.2f} s), {models[-1].round_count} rounds, gap {gap:.1e}")
    assert gap <= 1e-8


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    for case in arguments.cases:
        with tempfile.TemporaryDirectory() as temporary_directory:
            run_case(case, Path(temporary_directory), arguments.repeats)
