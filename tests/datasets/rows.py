"""Small tables, and their comparison with the independent solver."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
from scipy.special import expit

from detnewton import Model
from testing.commands import run_command
from testing.reference import Dataset, compute_gap

WRITERS = {"parquet": pq.write_table, "arrow": pyarrow.feather.write_feather, "csv": pyarrow.csv.write_csv}


def generate_table(seed, row_count=600):
    generator = np.random.default_rng(seed)
    a, b = generator.normal(size=(2, row_count)).round(2)
    return pa.table({"a": a, "b": b, "label": generator.binomial(1, expit(a - b / 2 - 1))})


def encode_table(table, file_format="parquet"):
    WRITERS[file_format](table, sink := pa.BufferOutputStream())
    return sink.getvalue().to_pybytes()


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def train_model(output_directory, location, *options):
    result = run_command("train", location, "--output", output_directory / "model.json", *options)
    assert result.returncode == 0, result.stderr
    return Model.load(output_directory / "model.json")


def assert_optimal(model, columns, labels):
    dataset = Dataset(np.column_stack(columns).astype(float), np.asarray(labels))
    assert compute_gap(dataset, model.l2, model.coefficients, model.intercept) <= 1e-8
