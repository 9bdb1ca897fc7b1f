"""Time the whole `train` command on the same rows in the layouts that users' files have, and check each model.

Run from the repository root: taskset -c 0-15 python -m benchmarks.file_layouts --features 400

Each layout alternates with "float32", which has the rows of "spark" in plain float32 columns.
"""

import argparse
import json
import os
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.training_runs import L2, MAX_GAP, generate_shards, list_files, time_command
from benchmarks.verification import estimate_file_gap
from detnewton.datasets.synthetic.spec import FileLayout


def write_float32_files(source, directory):
    def rewrite_file(path):
        table = pq.read_table(path)
        schema = pa.schema((name, pa.int8() if name == "label" else pa.float32()) for name in table.column_names)
        pq.write_table(table.cast(schema), directory / path.name, use_dictionary=False, row_group_size=2**16)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(rewrite_file, list_files(source)))


def merge_files(source, directory, row_group_size):
    table = pq.read_table(list_files(source))
    pq.write_table(table, directory / "all.parquet", row_group_size=row_group_size)


REWRITTEN_LAYOUTS = {
    "small-row-groups": lambda *paths: merge_files(*paths, row_group_size=5000),
    "one-row-group": lambda *paths: merge_files(*paths, row_group_size=2**26),
}
"""Name -> a function that writes the files from those of "spark"."""
LAYOUTS = [*(layout.value for layout in FileLayout if layout != FileLayout.PLAIN), *REWRITTEN_LAYOUTS]


def generate_layout(directory, layout, arguments):
    generate_shards(directory, arguments.files, arguments.rows, arguments.features, f"--file-layout={layout}")


def compare_layout(layout, directory, baseline_directory, arguments):
    os.sync()  # Otherwise the first commit's fsync waits for the files that were just written.
    model_path, times, baseline_times = baseline_directory.parent / "model.json", [], []
    options = f"--l2={L2}", f"--output={model_path}"
    for _ in range(arguments.repeats):
        baseline_times.append(time_command("train", baseline_directory, *options))
        times.append(time_command("train", directory, *options, *["--missing=indicator"] * layout.endswith("nulls")))
    gap = estimate_file_gap(json.loads(model_path.read_text()), list_files(directory))
    texts = (" ".join(f"{seconds:.2f}" for seconds in values) for values in (times, baseline_times))
    ratio = statistics.median(times) / statistics.median(baseline_times)
    print(f"{layout}: {next(texts)} s, gap {gap:.0e}; float32: {next(texts)} s; {ratio:.2f}x", flush=True)
    assert gap <= MAX_GAP


def run_benchmark(root, arguments):
    source, baseline_directory = root / "spark", root / "float32"
    generate_layout(source, "spark", arguments)
    baseline_directory.mkdir()
    write_float32_files(source, baseline_directory)
    for layout in arguments.layouts:
        with tempfile.TemporaryDirectory() as directory:
            if layout in REWRITTEN_LAYOUTS:
                REWRITTEN_LAYOUTS[layout](source, Path(directory))
            elif layout != "spark":
                generate_layout(directory, layout, arguments)
            compare_layout(layout, source if layout == "spark" else Path(directory), baseline_directory, arguments)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args())
