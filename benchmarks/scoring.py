"""Time every way of scoring a plain and an encoded model, on one row and on many.

Run from the repository root: python -m benchmarks.scoring --rows 1000000
"""

import argparse
import subprocess
import tempfile
import timeit
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from testing.commands import COMMAND
from testing.models import build_encoded_model, build_model

NUMERIC_NAMES = [f"x{index}" for index in range(40)]
CATEGORICAL_NAMES = [f"c{index}" for index in range(10)]
CATEGORIES = tuple(map(str, range(200)))


def build_table(row_count):
    generator = np.random.default_rng(0)
    columns = {name: generator.standard_normal(row_count, np.float32) for name in NUMERIC_NAMES}
    for name in CATEGORICAL_NAMES:
        columns[name] = pa.array(CATEGORIES).take(generator.integers(len(CATEGORIES), size=row_count))
    return pa.table(columns | {"label": generator.random(row_count) < 0.1})


def time_model(name, model, table, directory, arguments):
    def print_times(name, function, call_count=1):
        seconds = np.array(timeit.repeat(function, number=call_count, repeat=arguments.repeats)) / call_count
        print(f"{name}: {1000 * seconds.min():.4g} to {1000 * seconds.max():.4g} ms", flush=True)

    def time_command(name, *arguments):
        print_times(name, partial(subprocess.run, [*COMMAND, *arguments], check=True, capture_output=True))

    model.save(model_path := directory / "model.json")
    print_times(f"{name}, Model, one dict", partial(model.predict_proba, table[:1].to_pylist()[0]), 100)
    for rows, call_count in (table[:1], 100), (table, 1):
        prefix, path = f"{name}, {len(rows)} rows", directory / "rows.parquet"
        print_times(f"{prefix}, Model, pandas", partial(model.predict_proba, rows.to_pandas()), call_count)
        print_times(f"{prefix}, Model, Arrow", partial(model.predict_proba, rows), call_count)
        pq.write_table(rows, path, row_group_size=100_000)
        time_command(f"{prefix}, predict", "predict", model_path, path, "--output", directory / "scores.parquet")
        time_command(f"{prefix}, evaluate", "evaluate", model_path, path)
    for export_format in arguments.formats:
        options = "--input", model_path, "--format", export_format, "--output", directory / "export"
        time_command(f"{name}, export {export_format}", "model", "export", *options)


def run_benchmark(directory, arguments):
    table = build_table(arguments.rows)
    columns = [InputColumn(name, None, True) for name in NUMERIC_NAMES]
    columns += [InputColumn(name, CATEGORIES, category_type=CategoryType.TEXT) for name in CATEGORICAL_NAMES]
    encoding = Encoding(columns=tuple(columns), allows_missing=True, matches_values=True)
    time_model("plain", build_model(feature_names=NUMERIC_NAMES, coefficients=[0.1] * 40), table, directory, arguments)
    time_model("encoded", build_encoded_model(encoding), table, directory, arguments)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--formats", nargs="+", default=["onnx", "skops"], help="of the exports")
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args())
