"""The page decoder on lists and Spark ML vectors, against what was written and against Arrow."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.loading.chunk_loader import ChunkLoader
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers import vector_columns
from detnewton.readers.parquet.vectors import decode_vectors
from detnewton.readers.tables import open_stored_table
from testing.loading import load_shard
from testing.parquet_pages import LAYOUTS
from testing.vector_pages import SPARK_FIELDS, VECTOR_KINDS, build_vectors, decode_matrix, read_matrix_with_arrow


@pytest.mark.parametrize("seed", range(3 * len(VECTOR_KINDS)))
def test_any_row_range_equals_what_was_written(tmp_path, monkeypatch, seed):
    generator, path = np.random.default_rng(seed), tmp_path / "shard.parquet"
    for row_count, length in (1, 1), (700, 1), (333, 7), (150, 300), (9, 2500):
        vectors, matrix = build_vectors(generator, VECTOR_KINDS[seed // 3], row_count, length, has_nulls=seed % 3 > 0)
        options = {"data_page_size": 3 ** int(generator.integers(6, 13)), "dictionary_pagesize_limit": 20_000}
        options |= LAYOUTS[generator.integers(len(LAYOUTS))]
        row_group_size = int(generator.integers(row_count // 4, row_count)) + 1
        pq.write_table(pa.table({"x": vectors}), path, row_group_size, **options)
        monkeypatch.setattr("detnewton.readers.parquet.vectors._READ_BYTES", 4 ** int(generator.integers(2, 10)))
        start = int(generator.integers(row_count))
        for rows in range(row_count), range(start, generator.integers(start, row_count) + 1):
            assert_array_equal(decode_matrix(path, vectors.type, length, rows), matrix[rows])


@pytest.mark.parametrize("seed", range(2 * len(VECTOR_KINDS)))
def test_corrupt_chunk_is_refused_unless_arrow_reads_the_same_values(tmp_path, seed, trial_count=30):
    generator, path = np.random.default_rng(seed), tmp_path / "shard.parquet"
    vectors, matrix = build_vectors(generator, VECTOR_KINDS[seed // 2], 60, 11, has_nulls=seed % 2 > 0)
    options = LAYOUTS[generator.integers(len(LAYOUTS))] | {"write_page_checksum": False, "write_statistics": False}
    pq.write_table(pa.table({"x": vectors}), path, write_batch_size=200, data_page_size=1, **options)
    original, metadata = np.fromfile(path, np.uint8), pq.read_metadata(path)
    for trial in range(trial_count):
        chunk, content = metadata.row_group(0).column(trial % metadata.num_columns), original.copy()
        offset = (chunk.dictionary_page_offset or chunk.data_page_offset) + generator.integers(
            chunk.total_compressed_size
        )
        content[offset] ^= generator.integers(1, 256, dtype=np.uint8)
        content.tofile(path)
        decoded = decode_matrix(path, vectors.type, 11, range(60))
        if decoded is not None and not np.array_equal(decoded, matrix, equal_nan=True):
            assert_array_equal(decoded, read_matrix_with_arrow(path, 11, range(60)))


@pytest.mark.parametrize(
    ("vector", "expected"),
    [
        ({"type": 1, "values": [1, 2]}, "has 2 elements"),
        ({"type": 1, "values": [1, 2, 3, 4]}, "has 4 elements"),
        ({"type": 1, "values": []}, "has 0 elements"),
        ({"type": 1}, "has 0 elements"),
        ({"type": 1, "indices": [0, 1, 2], "values": [1, 2, 3]}, "does not match"),
        ({"type": 0, "size": 4, "indices": [0], "values": [1]}, "has 4 elements"),
        ({"type": 0, "indices": [0], "values": [1]}, "has 0 elements"),
        ({"type": 0, "size": 3, "indices": [0, 1], "values": [1]}, "does not match"),
        ({"type": 0, "size": 3, "indices": [0], "values": [1, 2]}, "does not match"),
        ({"type": 0, "size": 3, "values": [1, 2, 3]}, "does not match"),
        *(
            ({"type": 0, "size": 3, "indices": indices, "values": [1, 2]}, "must increase strictly")
            for indices in ([1, 1], [2, 1], [-1, 1], [0, 3], [0, 2**16 + 1], [0, None])
        ),
    ],
)
def test_invalid_vector_is_an_error_that_names_its_file_and_row(tmp_path, vector, expected):
    valid = [{"type": 1, "values": [1, 2, 3]}, {"type": 0, "size": 3, "indices": [1], "values": [2]}]
    vectors = pa.array(valid * 10 + [vector], pa.struct(SPARK_FIELDS))
    pq.write_table(pa.table({"x": vectors, "label": np.arange(21) % 2}), tmp_path / "shard.parquet")
    with pytest.raises(InputError, match=f"shard.parquet: column 'x', row 21: .*{expected}"):
        load_shard(tmp_path)


@pytest.mark.parametrize("has_nulls", [False, True])
@pytest.mark.parametrize("kind", ["float", "int64", "spark", "nullable_spark"])
def test_loaded_rows_do_not_depend_on_the_decoder(tmp_path, monkeypatch, kind, has_nulls):
    generator = np.random.default_rng(0)
    vectors, matrix = build_vectors(generator, kind, 3000, 5, has_nulls=has_nulls)
    table = pa.table({"z": generator.random(3000), "x": vectors, "label": generator.random(3000) < 0.3})
    pq.write_table(table, tmp_path / "shard.parquet", 1200)
    columns = [InputColumn(f"x[{index}]", has_indicator=has_nulls, origin=index / 2) for index in range(5)]
    encoding = Encoding(columns=(InputColumn("z"), *columns), allows_missing=has_nulls)
    settings = DataSettings(missing="indicator" if has_nulls else None)
    options = {"settings": settings, "encoding": encoding, "part_count": 2, "max_chunk_bytes": 100_000}
    with monkeypatch.context() as patch:
        patch.delattr(ChunkLoader, "_store_from_arrow")
        decoded = load_shard(tmp_path, **options)
    values = decoded.features[:, [decoded.feature_names.index(column.name) for column in columns]]
    assert_allclose(values, np.where(np.isnan(matrix), np.arange(5) / 2, matrix), rtol=1e-13)
    monkeypatch.setattr(vector_columns, "decode_vectors", lambda *_arguments: None)
    expected = load_shard(tmp_path, **options)
    assert len(decoded.chunks) > 2 and decoded.summaries == expected.summaries
    assert_array_equal(decoded.features, expected.features)


def test_vectors_are_decoded_once_for_the_label_the_filter_and_the_features(tmp_path, monkeypatch):
    matrix = np.column_stack([np.arange(3000) % 2, np.arange(3000) % 3, np.arange(3000)]).astype(float)
    pq.write_table(pa.table({"x": matrix.tolist()}), tmp_path / "shard.parquet")
    decoded_rows = []

    def record_rows(*arguments):
        decoded_rows.extend(arguments[4])
        return decode_vectors(*arguments)

    monkeypatch.setattr(vector_columns, "decode_vectors", record_rows)
    settings = DataSettings(label="x[0]", features=("x[2]",), where='"x[1]" > 0')
    loaded = load_shard(tmp_path, settings=settings, max_chunk_bytes=100_000)
    assert len(loaded.chunks) > 1 and decoded_rows == list(range(3000))
    assert_array_equal(loaded.get_column("labels"), matrix[:, 0] * (matrix[:, 1] > 0))
    assert_array_equal(loaded.features[:, 0], matrix[:, 2])


@pytest.mark.parametrize("is_remote", [False, True])
def test_vector_chunk_is_read_once_in_parts(bucket, monkeypatch, is_remote):
    generator, sink = np.random.default_rng(0), io.BytesIO()
    vectors, matrix = build_vectors(generator, "spark", 4000, 50)
    pq.write_table(pa.table({"x": vectors}), sink, 1500, data_page_size=30_000)
    byte_counts = []
    file = bucket.write_copies("vectors.parquet", sink.getvalue())[is_remote].count_reads(byte_counts.append)
    (span,) = open_stored_table(file, DETECTED_DIALECT).read_spans(["x"])
    monkeypatch.setattr("detnewton.readers.parquet.vectors._READ_BYTES", 50_000)

    decoded = decode_vectors(span.pages, "x", vectors.type, 50, range(4000), TileMemory())

    assert_array_equal(decoded.elements.T, matrix)
    assert sum(byte_counts) == pytest.approx(file.size, abs=4)
