"""Measure one worker's loading, gradient pass, Hessian and peak memory against this machine's limits.

Each limit is measured in the same process, with the same thread count, alternately with the operation that it bounds.
Every result is checked against plain NumPy in float64. Unset OPENBLAS_CORETYPE if it names an older processor.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from detnewton.numerics.dense_shard import warm_up_kernels

from detnewton.data.fingerprint import compute_fingerprint
from detnewton.data.loading import load_shard
from detnewton.data.snapshots import find_shard_files
from detnewton.formats.settings import DataSettings
from detnewton.numerics.tile_memory import TileMemory

LAYOUTS = {
    "default": {},
    "default-small-groups": {"row_group_size": 125_000},
    "plain-snappy": {"use_dictionary": False, "row_group_size": 125_000},
    "plain-uncompressed": {"use_dictionary": False, "compression": "none", "row_group_size": 125_000},
    "plain-one-group": {"use_dictionary": False, "row_group_size": 2**26},
}
CHECK_ROW_COUNT = 20_000


def generate_columns(row_count, feature_count):
    """Return 70% Gaussian, 10% log-normal and 20% binary float32 columns, and labels with 2% clicks."""

    def generate_column(index):
        values = np.random.default_rng([1, index]).standard_normal(row_count, np.float32)
        if index % 10 == 7:
            return np.exp(values)
        return (values > 1).astype(np.float32) if index % 10 > 7 else values

    with ThreadPoolExecutor() as executor:
        columns = list(executor.map(generate_column, range(feature_count)))
    return columns, (np.random.default_rng(0).random(row_count) < 0.02).astype(np.int8)


def compute_expected(columns, labels, point):
    """Return the loss, gradient and Hessian at `point`, in raw units."""
    loss, gradient, hessian = 0.0, 0.0, 0.0
    for start in range(0, len(labels), CHECK_ROW_COUNT):
        rows = slice(start, start + CHECK_ROW_COUNT)
        design = np.array([*(column[rows] for column in columns), np.ones(len(labels[rows]))], np.float64)
        margins = point @ design
        probabilities = 1 / (1 + np.exp(-margins))
        loss += (np.logaddexp(0, margins) - labels[rows] * margins).sum()
        gradient += design @ (probabilities - labels[rows])
        design *= np.sqrt(probabilities * (1 - probabilities))
        hessian += design @ design.T
    return loss / len(labels), gradient / len(labels), hessian / len(labels)


def run_in_threads(function, items, thread_count):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def measure_seconds(function):
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def compare_rates(name, unit, amount, operation, limit, repeat_count):
    """Time `operation` and `limit` alternately; each processes `amount` units."""
    rates = {operation: [], limit: []}
    for _ in range(repeat_count):
        for function, values in rates.items():
            values.append(amount / measure_seconds(function))
    rate, limit_rate = statistics.median(rates[operation]), statistics.median(rates[limit])
    record = {"name": name, "unit": unit, "median": rate, "worst": min(rates[operation]), "limit": limit_rate}
    record |= {"best": max(rates[operation]), "best_limit": max(rates[limit]), "load": os.getloadavg()[0]}
    print_record(**record, share_of_limit=rate / limit_rate, seconds=amount / rate)


def print_record(**fields):
    print(json.dumps({key: round(value, 3) if isinstance(value, float) else value for key, value in fields.items()}))


def decode_columns(path, thread_count):
    """Decode every column chunk and discard it: the decoder's own limit."""
    metadata = pq.read_metadata(path)

    def decode_share(thread_index):
        reader = pq.ParquetFile(path, metadata=metadata, pre_buffer=False)
        for row_group in range(metadata.num_row_groups):
            for name in metadata.schema.names[thread_index::thread_count]:
                reader.read_row_group(row_group, [name], use_threads=False)

    run_in_threads(decode_share, range(thread_count), thread_count)


def read_peak_memory():
    (line,) = [line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith("VmHWM")]
    return int(line.split()[1]) * 1024


def measure_layout(directory, layout, arguments, point, expected):
    """Run in a fresh process, so that the peak memory is a worker's."""
    warm_up_kernels()
    thread_count, gigabytes = arguments.threads, arguments.rows * arguments.features * 4 / 1e9

    shards, memory = [], TileMemory()

    def load():
        shards.clear()  # As a worker does, just before it loads the next snapshot.
        shards.append(load_shard(str(directory), "shard", DataSettings(), thread_count, memory)[0])

    def decode():
        decode_columns(directory / "shard.parquet", thread_count)

    # A virtual machine may have to fetch a new process's pages from its host, so the first load is reported apart.
    print_record(name=f"first load {layout}", seconds=measure_seconds(load))
    compare_rates(f"reload {layout}", "GB/s", gigabytes, load, decode, arguments.repeats)
    fingerprint_seconds = measure_seconds(lambda: compute_fingerprint(find_shard_files(str(directory), "shard")))
    shard, basis = shards[0], (np.zeros(arguments.features), np.ones(arguments.features))
    losses, gradients = shard.compute_gradients(*basis, point[None])
    hessian = shard.compute_hessian(*basis, point, sampling_rate=1.0, seed=0, use_float64=False)
    np.testing.assert_allclose(losses[0], expected[0], rtol=1e-12)
    np.testing.assert_allclose(gradients[0], expected[1], atol=1e-12)
    np.testing.assert_allclose(hessian, expected[2], atol=1e-6 * expected[2].max())
    peak_ratio = read_peak_memory() / 1e9 / gigabytes
    print_record(name=f"memory {layout}", peak_over_shard=peak_ratio, fingerprint_seconds=fingerprint_seconds)
    if layout == arguments.layouts[-1]:
        measure_gradients(shard, basis, point, arguments)
        measure_hessian(shard, basis, point, arguments)


def measure_gradients(shard, basis, point, arguments):
    memory = np.empty(arguments.rows * arguments.features, np.uint32)
    parts = np.array_split(memory, arguments.threads)
    seconds = measure_seconds(lambda: run_in_threads(lambda part: np.copyto(part, 1), parts, arguments.threads))
    print_record(name="first write to new memory of the shard's size", seconds=seconds)

    def read_memory():
        run_in_threads(np.max, parts, arguments.threads)

    for point_count in (1, 2, 6):
        points = np.outer(np.linspace(1, 0.5, point_count), point)

        def compute_gradients(points=points):
            shard.compute_gradients(*basis, points)

        name = f"gradient at {point_count} points"
        compare_rates(name, "GB/s", memory.nbytes / 1e9, compute_gradients, read_memory, 3 * arguments.repeats)


def measure_hessian(shard, basis, point, arguments):
    dimension = arguments.features + 1
    panel = np.random.default_rng(0).standard_normal((dimension, 4096), np.float32)
    for sampling_rate in (1.0, 0.1):
        panel_count = max(1, round(arguments.rows * sampling_rate / panel.shape[1]))

        def compute_hessian(sampling_rate=sampling_rate):
            shard.compute_hessian(*basis, point, sampling_rate=sampling_rate, seed=0, use_float64=False)

        def multiply_panels(panel_count=panel_count):
            run_in_threads(lambda _: (panel @ panel.T).shape, range(panel_count), arguments.threads)

        work = arguments.rows * sampling_rate * dimension * (dimension + 1) / 1e9
        name = f"hessian at sampling rate {sampling_rate}"
        compare_rates(name, "GFLOP/s", work, compute_hessian, multiply_panels, arguments.repeats)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_500_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--scratch-directory", type=Path, help="holds one shard file at a time (default: TMPDIR)")
    arguments = parser.parse_args()
    print_record(rows=arguments.rows, features=arguments.features, threads=arguments.threads, load=os.getloadavg()[0])
    columns, labels = generate_columns(arguments.rows, arguments.features)
    point = np.append(np.random.default_rng(2).standard_normal(arguments.features) / arguments.features**0.5, -4)
    expected = compute_expected(columns, labels, point)
    table = pa.table({f"x{index}": column for index, column in enumerate(columns)} | {"label": labels})
    for layout in arguments.layouts:
        with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
            pq.write_table(table, Path(directory, "shard.parquet"), **LAYOUTS[layout])
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                executor.submit(measure_layout, Path(directory), layout, arguments, point, expected).result()


if __name__ == "__main__":
    run_benchmark()
