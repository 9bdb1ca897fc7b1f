"""Timing of the real `generate` and `train` commands, and an independent check of a model against Parquet files."""

import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from benchmarks.verification import estimate_gap, sum_file_derivatives
from testing.commands import COMMAND

L2 = 1e-6
MAX_GAP = 1e-8


class Run(NamedTuple):
    seconds: float
    point: list[float]
    """The coefficients in the files' column order, then the intercept."""
    iteration_count: int | None


def time_command(*arguments, expected_status=0):
    """Return the seconds from the start of a `detnewton` process to its exit."""
    start_time = time.perf_counter()
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    seconds = time.perf_counter() - start_time
    assert result.returncode == expected_status, result.stderr
    return seconds


def generate_shards(directory, shard_count, row_count, feature_count, *options):
    sizes = [f"--shards={shard_count}", f"--rows-per-shard={row_count // shard_count}", f"--features={feature_count}"]
    return time_command("generate", directory, *sizes, "--click-rate=0.02", *options)


def time_training(location, *options, model_path=None):
    with tempfile.TemporaryDirectory() as directory:
        path = model_path or Path(directory, "model.json")
        seconds = time_command("train", location, f"--l2={L2}", "--output", path, *options)
        return build_run(seconds, json.loads(path.read_text()), location)


def build_run(seconds, model, location):
    """`model` is the JSON document of a model of the files at `location`."""
    by_name = dict(zip(model["feature_names"], model["coefficients"], strict=True))
    names = [name for name in pq.read_schema(list_files(location)[0]).names if name != "label"]
    return Run(seconds, [*map(by_name.get, names), model["intercept"]], model["round_count"])


def list_files(location):
    return sorted(location.glob("*.parquet")) if location.is_dir() else [location]


def estimate_worst_gap(runs, location):
    """Return the largest relative gap to the optimum among the runs' models, evaluated in float64."""
    points = np.unique([run.point for run in runs], axis=0)

    def sum_file(path):
        names = [name for name in pq.read_schema(path).names if name != "label"]
        return [sum_file_derivatives(path, names, point) for point in points]

    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        sums_by_point = zip(*executor.map(sum_file, list_files(location)), strict=True)
    return max(estimate_gap(point, L2, sums) for point, sums in zip(points, sums_by_point, strict=True))


def describe_runs(runs, gap):
    times = " ".join(f"{run.seconds:.2f}" for run in runs)
    return f"{times} s, {runs[-1].iteration_count or 'uncounted'} iterations, gap {gap:.0e}"
