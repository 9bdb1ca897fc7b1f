"""Measure one worker's loading, streaming, gradient pass, Hessian and peak memory against this machine's limits.

Each limit is measured in the same process, with the same thread count, alternately with the operation that it bounds.
The sums are checked against plain NumPy in float64. Unset OPENBLAS_CORETYPE if it names an older processor.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import shutil
import statistics
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.cache import pipeline, split_loader
from detnewton.cache.split_cache import ColumnKey
from detnewton.datasets.listing import DataLocation, list_snapshot_files
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split
from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.split_rows import warm_up_kernels
from detnewton.optimizer.task import RoundTask, Term
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.readers.stores import direct_io

LAYOUTS = {
    "plain": {"use_dictionary": False},
    "dictionary": {},
    "float64": {"use_dictionary": False},
    "uncompressed": {"use_dictionary": False, "compression": "none"},
}
STREAMED_MULTIPLE = 5
"""The rows take this many times the memory limit."""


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


def run_in_threads(function, items, thread_count):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def measure_seconds(function):
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def compare_times(name, operation, limit, repeat_count, prepare=lambda: None):
    """Time `operation` and `limit` alternately."""
    times = {operation: [], limit: []}
    for _ in range(repeat_count):
        for function, values in times.items():
            prepare()
            values.append(measure_seconds(function))
    seconds, limit_seconds = statistics.median(times[operation]), statistics.median(times[limit])
    record = {"name": name, "seconds": seconds, "worst": max(times[operation]), "limit_seconds": limit_seconds}
    print_record(**record, over_limit=seconds / limit_seconds, load=os.getloadavg()[0])


def print_record(**fields):
    rounded = {key: round(value, 3) if isinstance(value, float) else value for key, value in fields.items()}
    print(json.dumps(rounded), flush=True)


def read_peak_megabytes():
    (line,) = [line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith("VmHWM")]
    return int(line.split()[1]) * 1024 / 1e6


def throttle_direct_reads(mebibytes_per_second):
    """Emulate a disk that serves one request at a time, and allows no burst after an idle period."""
    read_range, lock, end_times = direct_io._DirectInput.read_range, threading.Lock(), [0.0]

    def read_slowly(source, start, stop):
        with lock:
            end_time = max(end_times[0], time.perf_counter()) + (stop - start) / 2**20 / mebibytes_per_second
            end_times[0] = end_time
        buffer = read_range(source, start, stop)
        time.sleep(max(end_time - time.perf_counter(), 0))
        return buffer

    direct_io._DirectInput.read_range = read_slowly
    split_loader.is_memory_scarce = lambda: True  # The page cache of a machine that streams is too small to help.


class Bench:
    """Create it in a fresh process, so that the peak memory is a worker's."""

    def __init__(self, directory, arguments, memory_limit=2**50):
        warm_up_kernels()
        self.arguments = arguments
        self.files = list_snapshot_files(DataLocation(str(directory.parent)), directory.name)
        self.pipeline = pipeline.SplitPipeline(memory_limit, arguments.threads, lambda: None)
        self.numbers = itertools.count(1)

    def allocate_splits(self):
        """Other settings make the files new to the cache, which reuses the memory of the old ones."""
        names = tuple(f"x{index}" for index in range(self.arguments.features))
        columns = ColumnKey(DataSettings(features=("x*",) * next(self.numbers)), names)
        splits = {
            index: pipeline.SplitSource(Split(entry), (file,), "hour", 0, False)
            for index, (entry, file) in enumerate(self.files.items())
        }
        self.pipeline.allocate_splits(splits, columns, ())

    def scan_chunks(self):
        return self.pipeline.read_scan(self.pipeline.start_scan(range(len(self.files))))

    def evaluate_points(self, count=1):
        points = np.random.default_rng(next(self.numbers)).normal(size=(count, self.arguments.features + 1)) / 20
        chunks = itertools.starmap(lambda index, _split, rows: WeightedRows(index, rows, 1.0), self.scan_chunks())
        task = RoundTask(kind=RoundKind.GRADIENT, candidates=list(points))
        contribution, _ = WorkerStep("worker", "site", self.arguments.threads).evaluate(task, None, 0, 0, chunks)
        self.point, self.loss = points[0], contribution.terms[Term.LOSS]

    def check_loss(self):
        columns, labels = generate_columns(self.arguments.rows, self.arguments.features)
        margins = sum(map(np.multiply, self.point[:-1], columns)) + self.point[-1]
        expected = len(self.files) * (np.logaddexp(0, margins) - labels * margins).sum()
        np.testing.assert_allclose(self.loss, expected, rtol=1e-11)

    def load_files(self):
        self.allocate_splits()
        sum(map(len, self.scan_chunks()))

    def run_first_round(self):
        self.allocate_splits()
        self.evaluate_points()

    def decode_files(self):
        """Decode every column chunk and discard it: the decoder's own limit."""

        def decode_file(file):
            reader = pq.ParquetFile(file.path, pre_buffer=False).reader
            for group, start in itertools.product(range(reader.num_row_groups), range(0, self.arguments.features, 4)):
                reader.read_row_group(group, range(start, min(start + 4, self.arguments.features)), use_threads=False)

        run_in_threads(decode_file, self.files.values(), self.arguments.threads)

    def read_files(self):
        def read_file(file):
            with direct_io.bypass_page_cache(file).open_input() as source:
                while source.read_buffer(2**23):
                    pass

        run_in_threads(read_file, self.files.values(), 2)

    def evict_files(self):
        for file in self.files.values():
            with open(file.path, "rb") as source:
                os.fdatasync(source.fileno())
                os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_loading(directory, layout, arguments):
    bench, repeat_count = Bench(directory, arguments), arguments.repeats
    # A virtual machine may have to fetch a new process's pages from its host, so the first load is reported apart.
    print_record(name=f"{layout}: first load", seconds=measure_seconds(bench.load_files))
    compare_times(f"{layout}: load, against decoding", bench.load_files, bench.decode_files, repeat_count)
    name = f"{layout}: uncached round 1, against decoding"
    compare_times(name, bench.run_first_round, bench.decode_files, repeat_count, bench.evict_files)
    throttle_direct_reads(arguments.disk_rate)
    name = f"{layout}: round 1 at {arguments.disk_rate} MiB/s, against reading"
    compare_times(name, bench.run_first_round, bench.read_files, repeat_count, bench.evict_files)
    print_record(name=f"{layout}: memory", peak_megabytes=read_peak_megabytes())
    bench.check_loss()
    if layout == arguments.layouts[0]:
        measure_computing(bench, arguments)


def measure_streaming(directory, layout, arguments):
    memory_limit = 4 * arguments.files * arguments.rows * arguments.features // STREAMED_MULTIPLE
    bench, repeat_count = Bench(directory, arguments, memory_limit), arguments.repeats
    bench.run_first_round()
    compare_times(
        f"{layout}: streamed round, against decoding", bench.evaluate_points, bench.decode_files, repeat_count
    )
    throttle_direct_reads(arguments.disk_rate)
    name = f"{layout}: streamed round at {arguments.disk_rate} MiB/s, against reading"
    compare_times(name, bench.evaluate_points, bench.read_files, repeat_count, bench.evict_files)
    print_record(name=f"{layout}: streaming", peak_megabytes=read_peak_megabytes(), limit_megabytes=memory_limit / 1e6)
    bench.check_loss()


def measure_computing(bench, arguments):
    slices = [(part, rows.moments) for _, _, rows in bench.scan_chunks() for part in rows.slices]
    row_count, dimension = arguments.files * arguments.rows, arguments.features + 1
    panel = np.random.default_rng(0).standard_normal((dimension, 4096), np.float32)

    def read_memory():
        memories = [rows.stored.block.tiles.memory for _, _, rows in bench.scan_chunks()]
        parts = [part for memory in memories for part in np.array_split(memory.view(np.uint32), arguments.threads)]
        run_in_threads(np.max, parts, arguments.threads)

    for count in (1, 2, 6):
        name = f"gradient at {count} points, against reading memory"
        compare_times(name, lambda count=count: bench.evaluate_points(count), read_memory, 3 * arguments.repeats)
    for rate in (1.0, 0.1):
        basis = np.zeros(arguments.features), np.ones(arguments.features)
        builder = HessianBuilder(*basis, None, np.eye(dimension), np.inf, rate, row_count)

        def compute_slice(item, builder=builder):
            builder.compute_hessian(item[0].block, np.zeros(len(item[0].block.weights), np.float32), item[1])

        def multiply_panels(rate=rate):
            run_in_threads(lambda _: (panel @ panel.T).shape, range(round(row_count * rate / 4096)), arguments.threads)

        def compute_hessian(compute_slice=compute_slice):
            run_in_threads(compute_slice, slices, arguments.threads)

        compare_times(
            f"Hessian of {rate} of the rows, against syrk", compute_hessian, multiply_panels, arguments.repeats
        )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=25, help="copies of one file")
    parser.add_argument("--rows", type=int, default=100_000, help="in each file")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--disk-rate", type=int, default=250, help="of the emulated disk, in MiB/s")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--scratch-directory", type=Path, help="holds one layout at a time (default: TMPDIR)")
    arguments = parser.parse_args()
    print_record(files=arguments.files, rows=arguments.rows, features=arguments.features, threads=arguments.threads)
    columns, labels = generate_columns(arguments.rows, arguments.features)
    for layout in arguments.layouts:
        dtype = np.float64 if layout == "float64" else np.float32
        table = pa.table(
            {f"x{index}": column.astype(dtype) for index, column in enumerate(columns)} | {"label": labels}
        )
        with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
            paths = [Path(directory, f"part-{index}.parquet") for index in range(arguments.files)]
            pq.write_table(table, paths[0], **LAYOUTS[layout])
            for path in paths[1:]:
                shutil.copy(paths[0], path)
            for measure in (measure_loading, measure_streaming):
                with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                    executor.submit(measure, Path(directory), layout, arguments).result()


if __name__ == "__main__":
    run_benchmark()
