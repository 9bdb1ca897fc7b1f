"""Time `detnewton generate` for one full-size shard, against a plain write of as many bytes, and check the file.

Run from the repository root: taskset -c 0,1 python -m benchmarks.generate
"""

import argparse
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import pyarrow.parquet as pq

from testing.commands import COMMAND


def time_plain_write(path, byte_count):
    block, start = os.urandom(2**18), time.perf_counter()
    with path.open("wb") as file:
        for _ in range(byte_count // len(block)):
            file.write(block)
    return time.perf_counter() - start


def run_trial(directory, row_count, feature_count):
    options = f"--shards 800 --shard 3 --layout regional --rows-per-shard {row_count} --features {feature_count}"
    start = time.perf_counter()
    subprocess.run([*COMMAND, "generate", directory, *options.split()], check=True, stdout=subprocess.DEVNULL)
    seconds = time.perf_counter() - start
    path = directory / "shard-0003.parquet"
    labels = pq.read_table(path, columns=["label"])["label"].to_numpy()
    assert len(labels) == row_count and 0.002 < labels.mean() < 0.2
    byte_count = path.stat().st_size
    path.unlink()
    peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024
    plain_seconds = time_plain_write(path, byte_count)
    print(f"{seconds:.1f} s, {byte_count / 1e9:.2f} GB, peak {peak_mib:.0f} MiB; plain write {plain_seconds:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_500_000)
    parser.add_argument("--features", type=int, default=400)
    arguments = parser.parse_args()
    for _ in range(3):
        with tempfile.TemporaryDirectory() as temporary_directory:
            run_trial(Path(temporary_directory), arguments.rows, arguments.features)
