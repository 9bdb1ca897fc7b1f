"""Held-out loss, model size and time of a vocabulary, of hashing into a fixed size, and of `--categorical`.

    python -m benchmarks.id_encodings [--criteo FILE]

FILE has Criteo rows as CSV with a header; its counts are replaced by their arcsinh. Without it, rows are generated.
The last fifth is held out. Hashing is one sparse vector, whose indices all fields share.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from scipy import sparse

from detnewton import Model
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.model.ids.cells import compute_item_keys, convert_cells
from detnewton.model.ids.keys import mix_bits


def read_criteo(path):
    types = {f"C{index}": pa.string() for index in range(1, 27)}
    table = pyarrow.csv.read_csv(path, convert_options=pyarrow.csv.ConvertOptions(column_types=types))
    columns = {f"x{index}": np.arcsinh(table[f"I{index}"].to_numpy()) for index in range(1, 14)}
    return pa.table({"label": table["label"], **columns, **{f"id{name}": table[name] for name in types}})


def hash_columns(table, bit_count):
    names = [name for name in table.column_names if name.startswith("id")]
    keys = np.array(compute_item_keys([convert_cells(table[name]) for name in names]))
    fields, rows = keys.nonzero()
    indices = (mix_bits(keys[fields, rows] + fields.view(np.uint64)) >> (64 - bit_count)).astype(np.int32)
    matrix = sparse.csr_matrix((np.ones(len(rows)), (rows, indices)), (len(table), 2**bit_count))
    children = [np.zeros(len(table), np.int8), np.full(len(table), 2**bit_count, np.int32)]
    children += [pa.ListArray.from_arrays(matrix.indptr, array) for array in (matrix.indices, matrix.data)]
    vectors = pa.StructArray.from_arrays(children, ["type", "size", "indices", "values"])
    return table.drop_columns(names).append_column("hashed", vectors)


def measure_encoding(name, table, directory, *options):
    training_count, path, program = len(table) * 4 // 5, directory / "model.json", [sys.executable, "-m", "detnewton"]
    pq.write_table(table[:training_count], directory / "training.parquet", row_group_size=2**16)
    pq.write_table(table[training_count:], directory / "held_out.parquet", row_group_size=2**16)
    start_time, command = time.perf_counter(), ["train", directory / "training.parquet", "--output", path, *options]
    result = subprocess.run([*program, *command], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    seconds, model = time.perf_counter() - start_time, Model.load(path)
    metrics = json.loads(
        subprocess.check_output([*program, "evaluate", path, directory / "held_out.parquet", "--json"])
    )
    megabytes = (path.stat().st_size + (model.ids.byte_count if model.ids else 0)) / 1e6
    count = len(model.coefficients) + sum(model.ids.id_counts if model.ids else ())
    print(
        f"{name}: log-loss {metrics['log_loss']:.5f}, AUC {metrics['auc']:.4f}, {count} coefficients, "
        f"{megabytes:.1f} MB, {seconds:.1f} s, {model.round_count} rounds",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--criteo", type=Path)
    parser.add_argument("--rows", type=int, default=1_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory, common = Path(temporary_directory), ["--missing", "indicator"] * bool(arguments.criteo)
        spec = SyntheticSpec(
            shard_count=1, rows_per_shard=arguments.rows, feature_count=13, id_column_count=26, click_rate=0.25
        )
        table = read_criteo(arguments.criteo) if arguments.criteo else pq.read_table(write_snapshot(spec, directory)[0])
        cases = ["--exclude id*", "--ids id*", *(f"--ids id* --max-ids {2**bit_count}" for bit_count in (14, 18))]
        if arguments.criteo:
            penalties = [f"{count / (0.8 * len(table)):g}" for count in (30, 3, 10, 100)]
            cases += ["--ids id* --bucket x*", *(f"--ids id* --id-l2 {penalty}" for penalty in penalties[1:])]
            cases += [f"--categorical id* --l2 {penalties[0]}"]
        for bit_count in 14, 18, 24:
            measure_encoding(f"2^{bit_count} hashed", hash_columns(table, bit_count), directory, *common)
        for case in cases:
            measure_encoding(case, table, directory, *common, *case.split())


if __name__ == "__main__":
    main()
