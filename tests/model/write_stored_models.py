"""Writes `stored_models/`: models of release 0.4.0, and its margins for probe cells. Run it with that release."""

import json
import subprocess
import sys
import tempfile
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton import Model
from detnewton.errors import InputError

OUTPUT_DIRECTORY = Path(__file__).with_name("stored_models")
PRICES = [Decimal("19.99"), Decimal("2.50"), Decimal("7.00"), Decimal("4.10")]
COLUMNS = {
    "text": pa.array(["news", " news", "Zürich", "Zu\u0308rich", "a  b", "NA", "1.1", "1.10", "007", "\\N"]),
    "integer": pa.array(["07", "7", "10", "10.0", "-3", "NA", str(10**17 + 1)]),
    "boolean": pa.array([True, False, None]),
    "words": pa.array(["Yes", "No"]),
    "float16": pa.array(np.array([0.1, 4112, 3], np.float16)),
    "float32": pa.array([0.1, 123456792.0, 2.5, 7], pa.float32()),
    "float64": pa.array([0.1, 1048576.125, 1e-7, 1e20]),
    "decimal": pa.array(PRICES, pa.decimal128(10, 2)),
    "vector": pa.array([[price] for price in PRICES], pa.list_(pa.decimal128(10, 2))),
    "complete": pa.array([1980.0, 1990.0, 2003.0]),
    "incomplete": pa.array([1.5, 4.0, None]),
}
MODEL_OPTIONS = {
    "categories": ["--categorical", ",".join(list(COLUMNS)[:-2])],
    "fill_values": ["--features", "complete,incomplete"],
    "indicator": ["--features", "incomplete"],
}
PROBE_CELLS = [
    *(cell for name, column in COLUMNS.items() if name != "vector" for cell in column.to_pylist()),
    *["", "unseen", "a b", "\tnews", "7.0", "+7", "70e-1", "2,5", "2.500", "0.1", "4.11e+03", "4110", "TRUE", "n", "?"],
    *["123456790", "1.2345679e+08", 123456790, 123456790.0, 1048576.1, 1e17, 1.1, 0, 1, 7, 19.99, float("nan")],
    *[np.float32(0.1), np.float32(123456792), np.float16(0.1), Decimal("1.10"), Decimal("2.5"), b"news", b"\xff"],
]


def compute_probe_margins(model):
    """Return, by column, the margin of a row with each probe in that column, or None if the row is refused."""
    first_row = {name: column[:1] for name, column in COLUMNS.items()}

    def compute_margin(name, values):
        try:
            return model.compute_margins(first_row | {name: values}).item()
        except InputError:
            return None

    margins = {}
    for name, column in COLUMNS.items():
        cells = [*column.to_pylist(), [19.99], [7], [2.5], None] if name == "vector" else PROBE_CELLS
        probes = [*(column[index : index + 1] for index in range(len(column))), *([cell] for cell in cells)]
        margins[name] = [compute_margin(name, values) for values in probes]
    return margins


def build_training_table():
    generator = np.random.default_rng(0)
    columns = {name: column.take(generator.integers(len(column), size=600)) for name, column in COLUMNS.items()}
    return pa.table(columns | {"label": generator.integers(2, size=600)})


def write_models():
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        pq.write_table(build_training_table(), input_path := Path(directory, "rows.parquet"))
        for name, options in MODEL_OPTIONS.items():
            model_path = OUTPUT_DIRECTORY / f"{name}.json"
            arguments = "train", input_path, "--missing=indicator", "--workers=1", "--output", model_path, *options
            subprocess.run([sys.executable, "-m", "detnewton", *arguments], check=True)
            margins = compute_probe_margins(Model.load(model_path))
            model_path.with_suffix(".margins.json").write_text(json.dumps(margins) + "\n")


if __name__ == "__main__":
    write_models()
