"""Tables with id columns, loaded as a worker does, and models with random id coefficients."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
from msgspec.structs import replace

from detnewton.datasets.snapshots import find_files
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.id_blocks import SnapshotDictionaries
from detnewton.loading.profiling import profile_split
from detnewton.loading.split_reader import SplitReader, SplitSource, read_feature_names
from detnewton.model import Model
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.buckets import assign_edges
from detnewton.objective.id_fields import plan_encoding

VECTOR_LENGTH = 2**20
VECTOR_TYPE = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
)


def build_id_table(row_count=600, seed=0) -> pa.Table:
    generator = np.random.default_rng(seed)

    def draw_cells(values):
        return [values[index] for index in generator.integers(len(values), size=row_count)]

    indices = [sorted(generator.choice(50, count, replace=False) * 20_000) for count in draw_cells([0, 1, 3])]
    vectors = [
        {"type": 0, "size": VECTOR_LENGTH, "indices": item, "values": generator.normal(size=len(item))}
        for item in indices
    ]
    return pa.table(
        {
            "label": draw_cells([0, 0, 1]),
            "price": generator.normal(size=row_count).round(1),
            "site": draw_cells(
                [None, "", "NA", "Zürich", " padded ", *(f"site-{index}.example" for index in range(40))]
            ),
            "ad": pa.array(draw_cells([None, -(2**63), 2**63 - 1, *range(-5, 60)]), pa.int64()),
            "tags": draw_cells([None, [], ["a"], ["a", "b", "a"], ["c", None]]),
            "topics": draw_cells([[1, 2], [], [3], [4, 5, 6]]),
            "hashed": pa.array([None, *vectors[1:]], VECTOR_TYPE),
        }
    )


def write_table(table: pa.Table, path: Path, **options) -> Path:
    writers = {".parquet": pq.write_table, ".arrow": pyarrow.feather.write_feather, ".csv": pyarrow.csv.write_csv}
    writers[path.suffix](table, path, **options)
    return path


def load_chunks(path, settings, encoding=None, *, age=0, max_byte_count=2**28, dictionaries=None):
    """Return the encoding, and the rows and the summary of each chunk."""
    (file,) = find_files(str(path))
    split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
    if encoding is None:
        columns = read_feature_names(file, settings)
        names, encoding = plan_encoding(columns.feature_names, settings, columns.stored_id_columns)
        samples = profile_split(file, split, settings, names).samples
        encoding = replace(encoding, id_fields=assign_edges(encoding.id_fields, samples, None))
    source, dictionaries = SplitSource(split, (file,), "hour", age, False), dictionaries or SnapshotDictionaries()
    reader = SplitReader(source, settings, sorted(encoding.list_feature_names()), encoding, dictionaries=dictionaries)
    return encoding, [reader.load_chunk(chunk, TileMemory(), 2, float) for chunk in reader.read_chunks(max_byte_count)]


def build_random_model(encoding, chunks, seed=0) -> tuple[Model, np.ndarray]:
    """Return a model whose dense coefficients are 0, and the margins that it has on the loaded slots."""
    generator, arrays, margins = np.random.default_rng(seed), {}, 0.0
    for index, field in enumerate(encoding.id_fields):
        blocks = [part.id_blocks[index] for rows, _ in chunks for part in rows.slices]
        keys = blocks[0].dictionary.get_keys()
        coefficients = np.append(0, generator.normal(size=len(keys) - 1)).astype(np.float32)
        order = keys[1:].argsort() + 1
        arrays[field.name] = keys[order], coefficients[order]
        margins = margins + np.concatenate([_sum_block(block, coefficients.astype(float)) for block in blocks])
    names = encoding.list_feature_names()
    model = Model(
        version=1,
        snapshot="hour",
        feature_names=names,
        coefficients=[0.0] * len(names),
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
    return model.add_ids(arrays, l2=1e-3), margins


def _sum_block(block, coefficients) -> np.ndarray:
    terms = coefficients[block.slots] * (1 if block.values is None else block.values)
    return terms if block.offsets is None else np.array([part.sum() for part in np.split(terms, block.offsets[1:-1])])
