"""A damaged file is read or refused, and never ends the process. Arrow streams are read whole."""

import contextlib
import gzip
import resource
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import DetnewtonError, InputError
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.profiling import profile_split
from detnewton.loading.split_reader import check_batch_bytes
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.readers.parquet import pages as parquet_pages
from detnewton.readers.tables import count_rows
from testing.loading import load_shard
from testing.models import build_encoded_model
from testing.split_sources import build_source, write_batches

ROW_COUNT, FLIP_COUNT = 60, 250
TIMEOUT_SECONDS, MAX_DATA_BYTES = 900, 4 * 2**30
SITES = np.random.default_rng(0).choice(["news", "sports", "a long name of a site"], ROW_COUNT)
TABLE = pa.table(
    {
        "x": np.arange(ROW_COUNT) / 8,
        "count": np.arange(ROW_COUNT) % 7,
        "site": SITES,
        "kind": pa.array(SITES).dictionary_encode(),
        "label": np.arange(ROW_COUNT) % 3 == 0,
        "v": np.ones((ROW_COUNT, 2)).tolist(),
    }
)


def encode_stream(table):
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table, max_chunksize=25)
    return sink.getvalue().to_pybytes()


def encode_csv():
    pyarrow.csv.write_csv(TABLE.drop_columns("v"), sink := pa.BufferOutputStream())
    return sink.getvalue().to_pybytes()


def write_compressed_csv(codec, path):
    with pa.CompressedOutputStream(str(path), codec) as sink:
        sink.write(encode_csv())


WRITERS = {
    "plain.parquet": lambda path: pq.write_table(TABLE, path, compression="none", row_group_size=40),
    "snappy.parquet": lambda path: pq.write_table(TABLE, path, data_page_version="2.0"),
    "plain.arrow": lambda path: pyarrow.feather.write_feather(TABLE, path, "uncompressed"),
    "lz4.arrow": lambda path: pyarrow.feather.write_feather(TABLE, path, "lz4"),
    "stream.arrows": lambda path: path.write_bytes(encode_stream(TABLE)),
    "plain.csv": lambda path: path.write_bytes(encode_csv()),
    "gzip.csv.gz": lambda path: path.write_bytes(gzip.compress(encode_csv(), mtime=0)),
    **{f"{codec}.csv.{codec}": partial(write_compressed_csv, codec) for codec in ("bz2", "zstd", "lz4")},
    "utf16-csv.tsv": lambda path: path.write_bytes(encode_csv().decode().replace(",", "\t").encode("utf-16")),
    **{
        f"{codec}.parquet": partial(pq.write_table, TABLE, compression=codec)
        for codec in ("zstd", "gzip", "lz4", "brotli")
    },
    "delta.parquet": partial(pq.write_table, TABLE, use_dictionary=False, column_encoding={"site": "DELTA_BYTE_ARRAY"}),
    "zstd.arrow": partial(pyarrow.feather.write_feather, TABLE, compression="zstd"),
    "zstd.arrows": lambda path: write_batches(path, TABLE, 25, pa.ipc.new_stream, "zstd"),
}


def read_damaged_copies(path, flip_count):
    """Measure, load, profile and score `path` with one flipped bit at a time. Return the number of refusals."""
    numeric_names = ["x", "count", *["v[1]"] * ("csv" not in path.name)]
    columns = *map(InputColumn, numeric_names), InputColumn("site", ("news",)), InputColumn("kind", ("news",))
    model, settings = build_encoded_model(Encoding(columns=columns)), DataSettings(categorical=("site", "kind"))
    shard, content = path.name.partition(".")[0], path.read_bytes()
    split = Split(FileEntry(0, shard, path.name, len(content), False))

    def profile_as_large_file():
        with mock.patch.multiple(parquet_pages, _LARGE_CHUNK_BYTES=0, _LARGE_NUMERIC_PAGE_BYTES=0):
            check_batch_bytes(source := build_source(path), 10**9, ["site", "kind"], numeric_names=numeric_names)
            profile_split(source.files[0], split, settings, ["site", "kind"])

    readers = [
        profile_as_large_file,
        lambda: load_shard(path.parent, shard, DataSettings(exclude=("site", "kind")), thread_count=1),
        lambda: profile_split(find_files(str(path))[0], split, settings, ["site", "kind"]),
        lambda: score_file(model, str(path), None, ["site"]),
    ]
    for read_file in readers:
        read_file()
    refusal_count = 0
    for bit in np.random.default_rng(0).permutation(8 * len(content))[:flip_count].tolist():
        damaged = bytearray(content)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        print(f"bit {bit}", file=sys.stderr)
        for read_file in readers:
            refusal_count += 1
            with contextlib.suppress(DetnewtonError):
                read_file()
                refusal_count -= 1
    return refusal_count


@pytest.mark.parametrize("name", WRITERS)
def test_flipped_bits_never_end_the_process(tmp_path, name):
    WRITERS[name](tmp_path / name)
    command = [sys.executable, "-m", "tests.readers.test_corruption", tmp_path / name, str(FLIP_COUNT)]
    result = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, result.stderr[-3000:].decode(errors="replace")


def count_stream_rows(directory, content):
    (directory / "rows.arrows").write_bytes(content)
    return count_rows(*find_files(str(directory)), DETECTED_DIALECT)


def test_concatenated_streams_are_read_whole(tmp_path):
    assert count_stream_rows(tmp_path, b"".join(map(encode_stream, [TABLE, TABLE[:0], TABLE[:7]]))) == ROW_COUNT + 7
    with pytest.raises(InputError, match="several Arrow streams with different columns"):
        count_stream_rows(tmp_path, encode_stream(TABLE) + encode_stream(TABLE.drop_columns("x")))


@pytest.mark.parametrize("name", ["plain.parquet", "plain.arrow"])
def test_concatenated_files_are_refused(tmp_path, name):
    WRITERS[name](path := tmp_path / name)
    path.write_bytes(2 * path.read_bytes())
    with pytest.raises(InputError, match="several files that were concatenated"):
        count_rows(*find_files(str(path)), DETECTED_DIALECT)


def test_no_prefix_of_a_stream_is_accepted(tmp_path):
    content = encode_stream(TABLE)
    for byte_count in range(4, len(content), 4):
        with pytest.raises((InputError, OSError, pa.ArrowInvalid)):
            count_stream_rows(tmp_path, content[:byte_count])


def test_feather_version_1_is_refused_with_its_cause(tmp_path):
    (tmp_path / "rows.feather").write_bytes(b"FEA1" + bytes(64) + b"FEA1")
    with pytest.raises(InputError, match="Feather's version 1"):
        count_rows(*find_files(str(tmp_path)), DETECTED_DIALECT)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES))
    assert read_damaged_copies(Path(sys.argv[1]), int(sys.argv[2]))


@pytest.mark.parametrize(
    ("name", "create_writer"), [("plain.parquet", pq.ParquetWriter), ("plain.arrow", pa.ipc.new_file)]
)
def test_concatenation_that_ends_with_an_empty_file_is_refused(tmp_path, name, create_writer):
    WRITERS[name](path := tmp_path / name)
    create_writer(str(empty_path := tmp_path / f"empty-{name}"), TABLE.schema).close()
    assert count_rows(*find_files(str(empty_path)), DETECTED_DIALECT) == 0
    path.write_bytes(path.read_bytes() + empty_path.read_bytes())
    with pytest.raises(InputError, match="several files that were concatenated"):
        count_rows(*find_files(str(path)), DETECTED_DIALECT)


@pytest.mark.parametrize("copy_count", [2, 3])
@pytest.mark.parametrize("row_group_size", [2500, 10_000])
@pytest.mark.parametrize("options", [{"use_dictionary": False}, {}, {"write_page_index": True, "data_page_size": 64}])
def test_well_compressed_parquet_file_that_is_concatenated_with_itself_is_refused(
    tmp_path, copy_count, row_group_size, options
):
    table, path = pa.table({"x0": np.zeros(10_000), "label": np.arange(10_000) % 2}), tmp_path / "part.parquet"
    pq.write_table(table, path, row_group_size, compression="zstd", **options)
    assert count_rows(*find_files(str(path)), DETECTED_DIALECT) == 10_000
    path.write_bytes(copy_count * path.read_bytes())
    with pytest.raises(InputError, match="several files that were concatenated"):
        count_rows(*find_files(str(path)), DETECTED_DIALECT)


@pytest.mark.parametrize(
    ("name", "write_table"), [("a.parquet", pq.write_table), ("a.arrow", pa.feather.write_feather)]
)
def test_concatenation_of_a_short_and_a_long_file_is_refused(tmp_path, name, write_table):
    """The last footer's offsets of `x` and `label` are valid in the first file too."""
    path, contents = tmp_path / name, []
    for length in 1, 400:
        notes = [np.random.default_rng(index).bytes(length) for index in range(ROW_COUNT)]
        write_table(TABLE.select(["x", "label"]).append_column("note", [notes]), path)
        assert count_rows(*find_files(str(path)), DETECTED_DIALECT) == ROW_COUNT
        contents.append(path.read_bytes())
    path.write_bytes(b"".join(contents))
    with pytest.raises(InputError, match="several files that were concatenated"):
        count_rows(*find_files(str(path)), DETECTED_DIALECT)


def test_parquet_file_whose_cells_hold_the_magic_number_is_read(tmp_path):
    table = pa.table({"x": [0] * ROW_COUNT, "note": ["PAR1PAR1"] * ROW_COUNT})
    pq.write_table(table, path := tmp_path / "a.parquet", compression="none")
    assert count_rows(*find_files(str(path)), DETECTED_DIALECT) == ROW_COUNT
