"""Cells whose size does not follow from the row count are measured, or are read in bounded parts."""

import gzip
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import ColumnKey, SplitPipeline
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.loading.split_reader import SplitReader, check_batch_bytes, estimate_parser_bytes, read_feature_names
from detnewton.model.arrow_arrays import factorize_column
from detnewton.model.encoder import CategoryEncoder
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.readers.encoded_columns import encode_span, read_category_offsets
from detnewton.readers.file_context import TEXT_TYPES
from detnewton.readers.row_ranges import slice_span
from detnewton.readers.table_file import read_column_parts
from detnewton.readers.tables import open_table
from testing.split_sources import build_source, write_batches
from tests.readers.long_texts import (
    COLUMNS,
    DOCUMENTED_OVERHEAD_BYTES,
    MEMORY_LIMIT,
    ROW_COUNT,
    TEXTS,
    WRITERS,
    measure_allocated_bytes,
    measure_peak_bytes,
)

"""Each has about 1 MB."""


def list_spans(path, names):
    return open_table(build_source(path).files[0], DataSettings()).read_spans(names)


@WRITERS
@pytest.mark.parametrize("name", COLUMNS)
def test_compressed_column_is_measured_with_the_columns_after_it(tmp_path, create_writer, name):
    columns = {"x": np.zeros(ROW_COUNT), "a": COLUMNS[name], "y": np.zeros(ROW_COUNT), "b": pa.array(TEXTS)}
    path = write_batches(tmp_path / "a.arrow", columns, ROW_COUNT, create_writer, "zstd")
    assert 2_000_000 < measure_peak_bytes(path) < 2_100_000


def test_largest_batch_need_not_be_stored_largest(tmp_path):
    texts = [np.random.default_rng(seed).bytes(10_000) for seed in range(3)] + [bytes(10**6)]
    assert measure_peak_bytes(write_batches(tmp_path / "a.arrow", {"text": texts}, 1, compression="zstd")) > 10**6


@pytest.mark.parametrize(("has_deltas", "min_byte_count"), [(True, 1_000_000), (False, 200_000)])
def test_dictionary_deltas_add_up_and_replacements_do_not(tmp_path, has_deltas, min_byte_count):
    options = pa.ipc.IpcWriteOptions(compression="zstd", emit_dictionary_deltas=has_deltas)
    schema = pa.schema({"text": pa.dictionary(pa.int32(), pa.string())})
    with pa.ipc.new_stream(path := tmp_path / "a.arrows", schema, options=options) as writer:
        for stop in range(100, ROW_COUNT + 1, 100):
            column = pa.array(TEXTS[0 if has_deltas else stop - 100 : stop]).dictionary_encode()
            writer.write_batch(pa.record_batch([column], schema))
    assert min_byte_count < measure_peak_bytes(path) < 2 * min_byte_count


@pytest.mark.parametrize("name", ["a.arrow", "a.csv.gz"])
def test_small_batches_of_long_texts_are_merged_and_reserved_by_size(tmp_path, name):
    """The texts have 150 MB. An Arrow file's count although they are not selected, because they share its buffers."""
    path, row_count, text = tmp_path / name, 15_000, "a" * 10_000
    if name == "a.arrow":
        write_batches(path, {"x": np.zeros(row_count), "text": pa.repeat(text, row_count)}, 100, compression="zstd")
    else:
        path.write_bytes(gzip.compress(b"x,text\n" + f"0,{text}\n".encode() * row_count))
    row_counts = [span.row_count for span in list_spans(path, ["x"] if name == "a.arrow" else ["x", "text"])]
    source = build_source(path)

    assert sum(row_counts) == row_count and max(row_counts) < 7500
    assert max(estimate_parser_bytes(source, 1), check_batch_bytes(source, 10**9, [])) > 2**27


def test_spans_of_a_wide_csv_file_follow_the_size_of_the_chunks(tmp_path):
    """The rows take 44 MB as Arrow strings, and their 100 features 8 MB."""
    names = [f"x{index}" for index in range(100)]
    (path := tmp_path / "a.csv").write_text(
        ",".join([*names, "label\n"]) + ("0.1250000000000000," * 100 + "1\n") * 20_000
    )
    reader = SplitReader(build_source(path), DataSettings(), names)

    assert max(chunk.row_count for chunk in reader.read_chunks(60 * 10**6)) < 8000
    assert [chunk.row_count for chunk in reader.read_chunks(10**9)] == [20_000]


@pytest.mark.parametrize("encoding", ["PLAIN", "dictionary", "DELTA_BYTE_ARRAY", "arrow", "view"])
def test_long_categories_are_decoded_in_bounded_parts(tmp_path, encoding):
    """The texts have 100 MB, of which the footer shows only 0.2 MB unless they are plain."""
    texts = ["a" * 100_000 + "0", "a" * 100_000 + "1", None]
    indices = np.where(np.arange(ROW_COUNT) == 700, 2, np.arange(ROW_COUNT) // 7 % 2)
    columns = {"text": pa.array(texts).take(indices)}
    if encoding in ("arrow", "view"):
        columns["text"] = columns["text"].cast(pa.string_view() if encoding == "view" else pa.string())
        write_batches(path := tmp_path / "a.arrow", columns, ROW_COUNT, compression="zstd")
    else:
        options = {} if encoding == "dictionary" else {"use_dictionary": False, "column_encoding": encoding}
        pq.write_table(pa.table(columns), path := tmp_path / "a.parquet", compression="zstd", **options)
    (span,) = list_spans(path, ["text"])
    parts = [
        (part.first_row, len(cells), cells.nbytes * (encoding != "view" or len(cells) / ROW_COUNT))
        for _, part, cells in read_column_parts(span, ["text"])
    ]
    column = InputColumn("text", tuple(texts[:2]))
    encoder = CategoryEncoder(column, True)

    assert max(byte_count for *_, byte_count in parts) <= 2**24
    assert [0, *(start + count for start, count, _ in parts)] == [*(start for start, *_ in parts), ROW_COUNT]
    offsets = read_category_offsets(slice_span(span, 333, 901), column, encoder)
    assert offsets.tolist() == encoder.encode_cells(texts)[indices[333:901]].tolist()


@pytest.mark.parametrize("data_type", sorted(TEXT_TYPES, key=str), ids=str)
@pytest.mark.parametrize("encoding", [None, "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_parts_have_the_cells_of_every_text_type_and_encoding(tmp_path, data_type, encoding):
    texts = [None if index % 11 == 0 or index < 4000 else b"text %d" % (index // 3) for index in range(10_000)]
    table, options = pa.table({"text": pa.array(texts, data_type)}), {"column_encoding": encoding}
    pq.write_table(table, path := tmp_path / "a.parquet", 3000, use_dictionary=encoding is None, **options)
    (span,) = list_spans(path, ["text"])
    cells = []
    for _, _, column in read_column_parts(slice_span(span, 10, 9100), ["text"]):
        values, indices = factorize_column(column)
        cells += np.array(list(values), object)[indices].tolist()
    assert cells == texts[10:9100]


def test_columns_of_one_page_each_need_the_largest_page_and_are_decoded_serially(tmp_path, monkeypatch):
    row_count, names = 200_000, ["a", "b", "c"]
    table = pa.table(dict.fromkeys(names, pa.repeat("x" * 96, row_count)) | {"label": np.arange(row_count) % 2})
    options = {"data_page_size": 2**27, "max_rows_per_page": 10**6, "use_dictionary": False}
    pq.write_table(table, tmp_path / "a.parquet", **options)
    source = build_source(tmp_path / "a.parquet")
    assert check_batch_bytes(source, 10**8, names) == pytest.approx(21e6, rel=0.02)

    lock_states = []

    def record_lock(span, encoding, lock):
        lock_states.append(lock is not None)
        return encode_span(span, encoding, lock)

    monkeypatch.setattr("detnewton.loading.split_reader.encode_span", record_lock)
    encoding = Encoding(columns=tuple(InputColumn(name, ("x" * 96, "y")) for name in names))
    feature_names = tuple(feature.name for feature in encoding.list_features())
    pipeline = SplitPipeline(10**9, 4, lambda: None)
    columns = ColumnKey(DataSettings(categorical=tuple(names)), feature_names, encoding)
    pipeline.allocate_splits({0: source}, columns, [source.snapshot])
    assert list(pipeline.read_scan(pipeline.start_scan([0]))), pipeline.get_states()[0].failure
    assert lock_states == [True]


@pytest.mark.parametrize(("use_dictionary", "row_count"), [(True, 60_000), (False, 240_000)])
def test_large_page_is_refused_only_if_it_is_decoded_and_does_not_fit(tmp_path, use_dictionary, row_count):
    texts = [f"{index % 60_000:05}" * 200 for index in range(row_count)]
    table = pa.table({"x": np.zeros(row_count), "Text": texts})
    options = {"data_page_size": 2**28, "dictionary_pagesize_limit": 2**28, "max_rows_per_page": 10**6}
    pq.write_table(table, tmp_path / "a.parquet", compression="zstd", use_dictionary=use_dictionary, **options)
    pq.write_table(table, tmp_path / "b.parquet", compression="zstd", use_dictionary=use_dictionary)
    source = build_source(tmp_path / "a.parquet")

    with pytest.raises(InputError, match=r"a\.parquet: the pages of its columns need 24[12] MB"):
        check_batch_bytes(source, 10**8, ["text"])
    assert check_batch_bytes(source, 16 * 10**7, ["text"]) == 10**8
    assert check_batch_bytes(source, 10**9, ["text"]) == pytest.approx(241e6, rel=0.01)
    assert check_batch_bytes(source, 10**8, ["x", "absent"]) == 0
    assert check_batch_bytes(build_source(tmp_path / "b.parquet"), 10**8, ["text"]) == 0


@WRITERS
def test_vector_length_of_a_large_batch_is_found_without_reading_it(tmp_path, monkeypatch, create_writer):
    row_count, length = 100_000, 250
    offsets = np.arange(row_count + 1, dtype=np.int32) * length
    columns = {
        "other": pa.StructArray.from_arrays([np.zeros(row_count)] * 2, ["a", "b"]),
        "v": pa.ListArray.from_arrays(offsets, np.zeros(row_count * length, np.float64)),
        "label": np.zeros(row_count),
    }
    path = write_batches(tmp_path / "a.arrow", columns, row_count, create_writer, "zstd")
    monkeypatch.setattr("detnewton.readers.tables.validate_batch", lambda *_: pytest.fail("a batch was read"))
    names, *_ = read_feature_names(build_source(path).files[0], DataSettings(exclude=("other",)))
    assert names == [f"v[{index}]" for index in range(length)]


@pytest.mark.parametrize("name", ["texts.arrow", "texts.parquet"])
def test_long_texts_stay_within_the_memory_limit(tmp_path, name):
    """The texts have 500 MB in all."""
    row_count, path = 50_000, tmp_path / name
    columns = dict.fromkeys(["x0", "x1", "label"], np.arange(row_count) % 2)
    columns["text"] = pa.repeat("a" * 10_000, row_count)
    if path.suffix == ".parquet":
        pq.write_table(pa.table(columns), path, compression="zstd", use_dictionary=False)
    else:
        write_batches(path, columns, row_count, compression="zstd")
    del columns
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(measure_allocated_bytes, path).result() <= MEMORY_LIMIT + DOCUMENTED_OVERHEAD_BYTES
