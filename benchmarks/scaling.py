"""Time and peak memory of the whole `train` command as rows and features grow, and the refusal past the feature limit.

Run from the repository root: taskset -c 0-15 python -m benchmarks.scaling 2000000x100 20000000x100 1000000x2000
"""

import argparse
import contextlib
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.training_runs import (
    MAX_GAP,
    describe_runs,
    estimate_worst_gap,
    generate_shards,
    time_command,
    time_training,
)
from detnewton.formats.settings import MAX_FEATURE_COUNT

SAMPLING_INTERVAL_SECONDS = 0.1


def sum_child_memory():
    total = 0
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            total += process.memory_full_info().pss
    return total


def measure_peak_memory(directory, option):
    """Return the largest sampled sum of proportional set sizes. Sampling slows the processes, so this is untimed."""
    with ThreadPoolExecutor(1) as executor:
        training, peak = executor.submit(time_training, directory, option), 0
        while wait([training], SAMPLING_INTERVAL_SECONDS).not_done:
            peak = max(peak, sum_child_memory())
    training.result()
    return peak


def measure_shape(directory, shape, arguments):
    row_count, feature_count = map(int, shape.split("x"))
    generate_shards(directory, arguments.shards, row_count, feature_count)
    os.sync()
    option = f"--replicas={arguments.replicas}"
    peak, data_bytes = measure_peak_memory(directory, option), 4 * row_count * feature_count
    runs = [time_training(directory, option) for _ in range(arguments.repeats)]
    gap = estimate_worst_gap(runs, directory)
    print(f"{shape}: {describe_runs(runs, gap)}, peak {peak / 1e9:.2f} GB for {data_bytes / 1e9:.2f} GB of float32")
    assert gap <= MAX_GAP


def measure_refusal(directory):
    columns = {f"x{index}": np.zeros(20_000, np.float32) for index in range(MAX_FEATURE_COUNT + 1)}
    pq.write_table(pa.table(columns | {"label": np.arange(20_000) % 2}), directory / "shard.parquet")
    seconds = time_command("train", directory, "--output", directory / "model.json", expected_status=2)
    print(f"{MAX_FEATURE_COUNT + 1} features: refused in {seconds:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", metavar="ROWSxFEATURES")
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for shape in arguments.shapes:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_shape(Path(temporary_directory, "data"), shape, arguments)
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_refusal(Path(temporary_directory))
