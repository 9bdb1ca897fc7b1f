"""Time the whole `detnewton train` command, from process start to exit, and check the model independently.

Run from the repository root: taskset -c 0-15 python -m benchmarks.train_command 2Mx100 2Mx400
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from scipy.special import expit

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


def estimate_gap(model, paths):
    """Return half the squared Newton decrement over the objective, in float64, reading one file at a time."""
    point = np.append(model.coefficients, model.intercept)
    loss = gradient = hessian = row_count = 0
    for path in paths:
        dataset = read_dataset([path], model.feature_names)
        design = np.column_stack([dataset.features, np.ones(len(dataset.labels))])
        margins = design @ point
        probabilities = expit(margins)
        loss += np.sum(np.logaddexp(0, margins) - dataset.labels * margins)
        gradient += design.T @ (probabilities - dataset.labels)
        hessian += (design.T * (probabilities * (1 - probabilities))) @ design
        row_count += len(margins)
    penalties = np.append(np.full(len(model.coefficients), model.l2), 0.0)
    gradient = gradient / row_count + penalties * point
    decrement = gradient @ np.linalg.solve(hessian / row_count + np.diag(penalties), gradient)
    return decrement / 2 / (loss / row_count + penalties @ point**2 / 2)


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
    gap = max(estimate_gap(model, sorted((directory / "data").glob("*.parquet"))) for model in distinct_models)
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
