"""Writes `stored_models/`: id models of release 0.5.0, and its margins for probe cells. Run it with that release."""

import json
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton import Model
from detnewton.errors import InputError

OUTPUT_DIRECTORY = Path(__file__).with_name("stored_models")
UUIDS = [uuid.UUID(int=value) for value in (1, 256, 2**127 + 5, 2**128 - 1)]
COLUMNS = {
    "packed": pa.array([value.to_bytes(8, "big") for value in (1, 256, 10, 32, 200)], pa.binary(8)),
    "binary": pa.array([b"news", b" news", b"NULL", b"\xff\x01", b"7.0"]),
    "uuid": pa.array([value.bytes for value in UUIDS], pa.binary(16)),
    "text": pa.array(["news", " sport", "7", "true", str(UUIDS[2])]),
    "flag": pa.array([True, False]),
    "count": pa.array([0, 1, 7]),
    "ad": pa.array([0, 1, 2]),
    "tags": pa.array([[1, 2], [], [7]]),
}
MODEL_OPTIONS = {
    "binary_ids": ["--features=packed,binary,uuid,text,count", "--ids=packed,binary,uuid,text"],
    "crosses": [
        "--features=text,flag,count",
        "--ids=text",
        "--categorical=flag",
        "--cross=flag:text,count:text,ad:text,tags:text",
    ],
}
PROBE_CELLS = [
    *(cell for column in COLUMNS.values() for cell in column.to_pylist()),
    *map(str, UUIDS),
    *[None, "", "\\xff01", "07", "+7", "1.0", "Yes", "t", 1.0, b"sport", UUIDS[2], f"\\x{UUIDS[2].hex}"],
]


def compute_probe_margins(model):
    """Return, by column, the margin of a row with each probe in that column, or None if the row is refused."""
    first_row = {name: column[0].as_py() for name, column in COLUMNS.items()}
    first_table = {name: column[:1] for name, column in COLUMNS.items()}

    def compute_margin(rows):
        try:
            return model.compute_margins(rows).item()
        except InputError:
            return None

    return {
        name: [
            *(compute_margin(first_table | {name: column[index : index + 1]}) for index in range(len(column))),
            *(compute_margin(first_row | {name: cell}) for cell in PROBE_CELLS),
        ]
        for name, column in COLUMNS.items()
    }


def build_training_table():
    generator = np.random.default_rng(0)
    indices = {name: generator.integers(len(column), size=2000) for name, column in COLUMNS.items()}
    margins = sum(generator.normal(size=len(COLUMNS[name]))[values] for name, values in indices.items()) / 2
    labels = generator.logistic(size=len(margins)) < margins
    return pa.table({name: COLUMNS[name].take(values) for name, values in indices.items()} | {"label": labels})


def write_models():
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        pq.write_table(table := build_training_table(), input_path := Path(directory, "rows.parquet"))
        for name, options in MODEL_OPTIONS.items():
            model_path = OUTPUT_DIRECTORY / f"{name}.json"
            arguments = "train", input_path, "--workers=1", "--output", model_path, *options
            subprocess.run([sys.executable, "-m", "detnewton", *arguments], check=True)
            model = Model.load(model_path)
            margins = {"probes": compute_probe_margins(model), "rows": model.compute_margins(table[:100]).tolist()}
            model_path.with_suffix(".margins.json").write_text(json.dumps(margins) + "\n")


if __name__ == "__main__":
    write_models()
