"""Times `Model.predict_proba` on a memory-mapped model with 26 id fields. Every call scores other rows.

python -m benchmarks.id_scoring DIRECTORY
"""

import argparse
import importlib.util
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from detnewton import Model
from detnewton.datasets.synthetic.ids import build_id_array
from detnewton.model.encoding import Encoding, IdColumn, IdField, InputColumn
from detnewton.model.ids.cells import compute_item_keys, convert_cells

FEATURE_NAMES = [f"x{index:03d}" for index in range(13)]
FIELD_NAMES = [f"id{index:02d}" for index in range(26)]


def build_ids(index, ranks):
    return build_id_array(index, ranks.astype(np.uint32) * np.uint32(0x9E3779B9))


def write_model(path, ids_per_field, generator):
    arrays = {}
    for index, name in enumerate(FIELD_NAMES):
        (keys,) = compute_item_keys([convert_cells(build_ids(index, np.arange(ids_per_field)))])
        arrays[name] = np.sort(keys), generator.normal(0, 0.1, ids_per_field)
    fields = tuple(IdField(name, (IdColumn(name),)) for name in FIELD_NAMES)
    encoding = Encoding(columns=tuple(map(InputColumn, FEATURE_NAMES)), id_fields=fields)
    model = Model(
        version=1,
        snapshot="hour",
        feature_names=FEATURE_NAMES,
        coefficients=[0.1] * 13,
        intercept=0.0,
        l2=1e-6,
        converged=True,
        coverage=1.0,
        missing_shards=[],
        round_count=1,
        pooled_round_count=0,
        encoding=encoding,
        format_version=2,
    )
    model.add_ids(arrays, l2=1e-6).save(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--ids", type=int, default=2**24)
    parser.add_argument("--rows", type=int, default=200)
    parser.add_argument("--uniform", action="store_true", help="draw ids uniformly, not with Zipf frequencies")
    parser.add_argument("--calls", type=int, default=500)
    arguments, generator = parser.parse_args(), np.random.default_rng(0)
    ids_per_field, path = arguments.ids // len(FIELD_NAMES), arguments.directory / "model.json"

    def draw_table():
        draws = generator.random((len(FIELD_NAMES), arguments.rows))
        ranks = ids_per_field * draws if arguments.uniform else ids_per_field**draws
        ids = {name: build_ids(index, ranks[index]) for index, name in enumerate(FIELD_NAMES)}
        return pa.table({name: generator.normal(size=arguments.rows) for name in FEATURE_NAMES} | ids)

    write_model(path, ids_per_field, generator)
    table, start_time = draw_table(), time.perf_counter()
    (model := Model.load(path)).predict_proba(table)
    print(f"load and first call: {time.perf_counter() - start_time:.2f} s for {model.ids.byte_count / 1e6:.0f} MB")
    converters = {
        "Arrow table": lambda table: table,
        "dict of lists": pa.Table.to_pydict,
        "dict of arrays": lambda table: {name: table[name].to_numpy() for name in table.column_names},
        "pandas": pa.Table.to_pandas,
    }
    if importlib.util.find_spec("polars"):
        converters["Polars"] = importlib.import_module("polars").from_arrow
    for name, convert_table in converters.items():
        seconds = []
        for _ in range(arguments.calls):
            rows, start_time = convert_table(table := draw_table()), time.perf_counter()
            probabilities = model.predict_proba(rows)
            seconds.append(time.perf_counter() - start_time)
        np.testing.assert_allclose(probabilities, model.predict_proba(table), rtol=1e-12)
        median, tail = 1000 * np.quantile(seconds, [0.5, 0.99])
        print(f"{name}: median {median:.2f} ms, 99th percentile {tail:.2f} ms")


if __name__ == "__main__":
    main()
