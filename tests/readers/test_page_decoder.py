"""The page decoder against Arrow, on valid and on corrupt files."""

import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.loading.chunk_loader import ChunkLoader
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.readers.parquet.kernels.fields import Job
from testing.loading import load_shard
from testing.parquet_pages import LAYOUTS, build_table, convert_to_doubles, decode_column, plan_jobs


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
def test_any_row_range_equals_what_was_written(tmp_path, seed):
    generator, path = np.random.default_rng(seed), tmp_path / "shard.parquet"
    for row_count in 1, 7, 601, 20_003:
        table = build_table(generator, row_count, has_nulls=True)
        sizes = {"data_page_size": 3 ** int(generator.integers(6, 13)), "dictionary_pagesize_limit": 20_000}
        pq.write_table(
            table, path, row_group_size=int(generator.integers(row_count // 4, row_count)) + 1, **sizes, **LAYOUTS[seed]
        )
        start = int(generator.integers(row_count))
        for rows in range(row_count), range(start, generator.integers(start, row_count) + 1):
            jobs, content = plan_jobs(path, table.column_names, rows), np.fromfile(path, np.uint8)
            assert jobs[:, :, Job.IS_SUPPORTED].all()
            for index, column in enumerate(table.columns):
                values, expected = decode_column(content, jobs[:, index]), convert_to_doubles(column)[rows]
                assert_array_equal(values, expected, table.column_names[index])
                assert_array_equal(np.signbit(values), np.signbit(expected))


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
def test_corrupt_chunk_is_refused_unless_arrow_reads_the_same_values(tmp_path, seed, trial_count=20):
    generator, path = np.random.default_rng(seed), tmp_path / "shard.parquet"
    table = build_table(generator, 900, has_nulls=seed % 2 == 0)
    pq.write_table(table, path, write_batch_size=700, data_page_size=1, write_statistics=False, **LAYOUTS[seed])
    jobs, original = plan_jobs(path, table.column_names, range(900)), np.fromfile(path, np.uint8)
    for index, _ in itertools.product(range(table.num_columns), range(trial_count)):
        start, byte_count = jobs[0, index, [Job.SOURCE_ADDRESS, Job.BYTE_COUNT]]
        content, offset = original.copy(), start + int(byte_count ** generator.random()) - 1
        content[offset] ^= generator.integers(1, 256, dtype=np.uint8)
        values = decode_column(content, jobs[:, index])
        if values is not None and not np.array_equal(values, convert_to_doubles(table[index]), equal_nan=True):
            reader = pq.ParquetFile(pa.BufferReader(content), page_checksum_verification=True)
            assert_array_equal(values, convert_to_doubles(reader.read([table.column_names[index]])[0]))


def test_corrupt_type_in_the_schema_is_refused(tmp_path):
    path = tmp_path / "shard.parquet"
    pq.write_table(pa.table({"x": np.ones(9, np.float32), "label": np.ones(9)}), path, store_schema=False)
    path.write_bytes(path.read_bytes().replace(b"\x15\x08\x25\x02\x18\x01x", b"\x15\x02\x25\x02\x18\x01x"))
    assert pq.read_schema(path).field("x").type == pa.int32()
    with pytest.raises(InputError, match="corrupt"):
        load_shard(tmp_path)


def test_corrupt_row_group_count_drops_no_rows(tmp_path):
    path = tmp_path / "shard.parquet"
    pq.write_table(pa.table({"x": np.ones(9), "label": np.ones(9)}), path, store_schema=False)
    path.write_bytes(b"\x16\x10".join(path.read_bytes().rsplit(b"\x16\x12", 1)))
    assert pq.read_metadata(path).row_group(0).num_rows == 8
    with pytest.raises(InputError, match="8 rows where the footer states 9"):
        load_shard(tmp_path)


def test_wrong_count_in_a_skipped_page_does_not_shift_the_rows(tmp_path):
    path, options = tmp_path / "shard.parquet", LAYOUTS[0] | {"use_dictionary": False}
    pq.write_table(pa.table({"x": np.arange(150.0)}), path, write_batch_size=50, data_page_size=1, **options)
    jobs, content = plan_jobs(path, ["x"], range(60, 90))[:, 0], np.fromfile(path, np.uint8)
    assert_array_equal(decode_column(content, jobs), np.arange(60, 90))
    content[content.tobytes().index(bytes([0x1C, 0x15, 2 * 50])) + 2] = 2 * 49
    assert decode_column(content, jobs) is None


def test_invalid_code_in_a_skipped_row_of_a_decoded_page_is_refused(tmp_path):
    path = tmp_path / "shard.parquet"
    pq.write_table(pa.table({"x": np.arange(24.0) % 3}), path, compression="none")
    jobs, content = plan_jobs(path, ["x"], range(8, 16))[:, 0], np.fromfile(path, np.uint8)
    assert_array_equal(decode_column(content, jobs), np.arange(8, 16) % 3)
    content[jobs[0, Job.SOURCE_ADDRESS] + jobs[0, Job.BYTE_COUNT] - 1] = 0xFF  # The last four rows get the code 3.
    assert decode_column(content, jobs) is None


@pytest.mark.parametrize("options", [LAYOUTS[0], LAYOUTS[4], LAYOUTS[-1], {"compression": {"float": "gzip"}}])
def test_loaded_rows_do_not_depend_on_the_decoder(tmp_path, monkeypatch, options):
    pq.write_table(build_table(np.random.default_rng(0), 5000), tmp_path / "shard.parquet", 1200, **options)
    arrow_columns, store_from_arrow = set(), ChunkLoader._store_from_arrow

    def record_columns(loader, columns):
        arrow_columns.update(columns)
        store_from_arrow(loader, columns)

    monkeypatch.setattr(ChunkLoader, "_store_from_arrow", record_columns)
    decoded = load_shard(tmp_path, part_count=3)
    assert arrow_columns == (set() if options in LAYOUTS else {0})
    monkeypatch.setattr(ChunkLoader, "_store_from_pages", lambda _loader, _columns: None)
    expected = load_shard(tmp_path, part_count=3)
    assert decoded.summaries == expected.summaries
    assert_array_equal(decoded.features, expected.features)


@pytest.mark.parametrize("options", LAYOUTS[::3])
@pytest.mark.parametrize("row", [1, 500, 1003])
def test_null_is_found_without_statistics(tmp_path, options, row):
    values = pa.array(np.ones(1003), mask=np.arange(1003) == row - 1)
    table = pa.table({"x": values, "label": np.ones(1003)})
    pq.write_table(table, tmp_path / "shard.parquet", write_statistics=False, **options)
    with pytest.raises(InputError, match=f"column 'x', row {row}: the cell is null"):
        load_shard(tmp_path)


def load_with_both_decoders(monkeypatch, directory, **options):
    """Return the rows from the page decoder, which must take every column. Arrow must load the same rows."""
    with monkeypatch.context() as patch:
        patch.delattr(ChunkLoader, "_store_from_arrow")
        decoded = load_shard(directory, **options)
    monkeypatch.setattr(ChunkLoader, "_store_from_pages", lambda _loader, _columns: None)
    expected = load_shard(directory, **options)
    assert decoded.summaries == expected.summaries
    assert_array_equal(decoded.features, expected.features)
    assert_array_equal(decoded.moments.variances, expected.moments.variances)
    return decoded


@pytest.mark.parametrize("seed", range(0, len(LAYOUTS), 2))
def test_nulls_and_nans_get_the_origin_and_an_indicator(tmp_path, monkeypatch, seed):
    generator = np.random.default_rng(seed)
    table = build_table(generator, 5000, has_nulls=True)
    with_nans = np.where(generator.random(5000) < 0.1, np.nan, generator.integers(3, size=5000)).astype(
        "fd"[seed % 4 // 2]
    )
    table = table.add_column(0, "nan", pa.array(with_nans, mask=generator.random(5000) < 0.1))
    pq.write_table(table, tmp_path / "shard.parquet", 1200, **LAYOUTS[seed])
    origins = generator.choice([0, 3, -7, 0.5, 0.1], table.num_columns - 1).tolist()
    columns = [
        InputColumn(name, has_indicator=True, origin=origin)
        for name, origin in zip(table.column_names, origins, strict=False)
    ]
    encoding, settings = Encoding(columns=tuple(columns), allows_missing=True), DataSettings(missing="indicator")
    loaded = load_with_both_decoders(monkeypatch, tmp_path, settings=settings, encoding=encoding, part_count=3)
    cells = np.column_stack([convert_to_doubles(table[column.name]) for column in columns])
    assert_array_equal(loaded.features[:, 1::2], np.isnan(cells))
    for name in "nan", "count", "int8", "boolean":
        index = table.column_names.index(name)
        assert_allclose(loaded.features[:, 2 * index], np.nan_to_num(cells[:, index], nan=origins[index]), atol=1e-9)


def test_roles_are_decoded_without_arrow(tmp_path, monkeypatch):
    rows = np.arange(3000)
    table = pa.table({"x": rows, "Label": rows % 3 == 0, "w": (rows % 5).astype(np.uint8), "o": rows / 7})
    pq.write_table(table, tmp_path / "shard.parquet", 100)
    monkeypatch.delattr("detnewton.readers.tables.get_mapped_column")
    loaded = load_shard(tmp_path, settings=DataSettings(weight="w", offset="o", holdout_fraction=0), part_count=2)
    for role, name in ("labels", "Label"), ("weights", "w"), ("offsets", "o"):
        assert_array_equal(loaded.get_column(role), table[name])


def test_null_is_accepted_only_in_a_row_that_the_filter_omits(tmp_path, monkeypatch):
    rows = np.arange(3000)
    table = pa.table({"x": pa.array(rows + 1, mask=rows % 7 == 0), "day": rows % 7, "label": rows % 2})
    pq.write_table(table, tmp_path / "shard.parquet")
    with pytest.raises(InputError, match="column 'x', row 1: the cell is null"):
        load_shard(tmp_path, settings=DataSettings(where="day < 3"))
    loaded = load_with_both_decoders(monkeypatch, tmp_path, settings=DataSettings(where="day > 0", features=("x",)))
    assert_array_equal(loaded.features[:, 0], (rows + 1) * (rows % 7 > 0))


@pytest.mark.parametrize("is_dictionary", [False, True])
@pytest.mark.parametrize(
    ("data_type", "value"), [(pa.uint32(), 2**31), (pa.uint64(), 2**63), (pa.int64(), 2**53), (pa.int64(), -(2**53))]
)
def test_integer_beyond_the_exact_range_is_left_to_arrow(tmp_path, data_type, value, is_dictionary):
    path, table = tmp_path / "shard.parquet", pa.table({"x": pa.array([0, value], data_type), "label": [0, 1]})
    pq.write_table(table, path, use_dictionary=is_dictionary)
    assert decode_column(np.fromfile(path, np.uint8), plan_jobs(path, ["x"], range(2))[:, 0]) is None
    assert load_shard(tmp_path).features[:, 0].tolist() == [0, value]
