"""Invalid content raises `InputError` with its location and cause; absent data raises `DataUnavailableError`."""

import gzip
import math

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.datasets.synthetic.files import write_shard
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, MAX_FEATURE_COUNT, DataSettings
from detnewton.readers.csv.splitting import split_file
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from testing.loading import load_shard

VALID_COLUMNS = {"x": [1.0, 2.0, 3.0], "y": [4, 5, 6], "w": [1.0, 1.0, 1.0], "o": [0, 0, 0], "label": [0, 1, 0]}


def get_error_message(directory, shard="shard", **settings):
    with pytest.raises(InputError) as raised:
        load_shard(str(directory), shard, DataSettings(**settings), thread_count=2)
    return str(raised.value)


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"x": [1.0, math.nan, 3.0]}, "column 'x', row 2: a value must be finite"),
        ({"x": np.array([1, 2, -math.inf], np.float32)}, "column 'x', row 3: a value must be finite"),
        ({"x": [1e300, 2.0, 3.0]}, "column 'x', row 1: a value must be finite and at most 1e+90 in magnitude"),
        ({"y": [4, 5, None]}, "column 'y', row 3: the cell is null"),
        ({"y": [True, None, None]}, "column 'y', row 2: the cell is null"),
        ({"y": [None, None, None]}, "column 'y', row 1: the cell is null"),
        ({"y": ["4", "5", "6"]}, "column 'y' has type string, expected a numeric or boolean type"),
        ({"y": pa.array([4, 5, 6], pa.timestamp("ms"))}, "column 'y' has type timestamp[ms]"),
        ({"label": [0, 1, 2]}, "column 'label', row 3: a label must be 0/1, -1/+1 or boolean, got 2"),
        ({"label": [0, 1.5, 1]}, "column 'label', row 2: a label must be 0/1, -1/+1 or boolean, got 1.5"),
        ({"label": [0, -1, 1]}, "column 'label' has both 0 and -1"),
        ({"label": [0, None, 1]}, "column 'label', row 2: the cell is null"),
        ({"w": [1.0, -2.0, 1.0]}, "column 'w', row 2: a weight must not be negative, got -2.0"),
        ({"w": [1.0, 1.0, math.nan]}, "column 'w', row 3: a value must be finite"),
        ({"o": [math.inf, 0, 0]}, "column 'o', row 1: a value must be finite"),
    ],
)
def test_invalid_column_is_located(tmp_path, columns, expected):
    path = tmp_path / "shard.parquet"
    pq.write_table(pa.table(VALID_COLUMNS | columns), path)
    assert get_error_message(tmp_path, weight="w", offset="o").startswith(f"file {path}: {expected}")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"label": "click"}, "column 'click' is missing; the columns are ['x', 'y', 'w', 'o', 'label']"),
        ({"weight": "label"}, "must be different columns"),
        ({"features": ("x", "z*")}, "features ['z*'] match none of the columns"),
        ({"features": ("label",)}, "features ['label'] match none of the columns"),
        ({"exclude": ("x", "yy")}, "exclude ['yy'] match none of the columns"),
        ({"exclude": ("*",)}, "no feature is selected"),
    ],
)
def test_settings_that_do_not_fit_the_file_are_refused(tmp_path, settings, expected):
    pq.write_table(pa.table(VALID_COLUMNS), tmp_path / "shard.parquet")
    assert expected in get_error_message(tmp_path, **settings)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"x,label\n1,0\n2,1\nn/a,0\n4,1\n", "column 'x', row 3: expected a number, got 'n/a' (line 4)"),
        (b"x;label\n1,5;0\n0.5;1\n", "column 'x', row 1: expected a number such as -1234.5, got '1,5'"),
        (b"x,label\n1,0\n,1\n", "column 'x', row 2: the cell is empty"),
        (b"x,label\n1,0\nnan,1\n", "column 'x', row 2: a value must be finite"),
        (b"x,y,label\n1,2,0\n3,4", "line 3 does not have the header's 3 fields"),
        (b"x,x,label\n1,2,0\n", "column 'x' occurs 2 times"),
        (b"1,0\n2,1\n", "column 'label' is missing; the columns are ['1', '0']"),
        (b"", "expected a header"),
        (b"x\xe9,label\n1,0\n", "UTF-8"),
    ],
)
def test_invalid_csv_is_located(tmp_path, content, expected):
    (tmp_path / "shard.csv").write_bytes(content)
    assert expected in get_error_message(tmp_path)


def test_row_is_counted_from_the_start_of_the_original_file(tmp_path):
    values = np.where(np.arange(100_000) == 90_000, math.nan, 1.0)
    path = tmp_path / "shard.parquet"
    pq.write_table(pa.table({"x": values, "label": np.zeros(100_000)}), path, row_group_size=10_000)
    split_file(find_files(str(path))[0], tmp_path / "parts", 4, DETECTED_DIALECT)

    assert f"file {path}: column 'x', row 90001" in get_error_message(tmp_path)
    assert f"file {path}: column 'x', row 90001" in get_error_message(tmp_path / "parts", "part-00003")


def test_files_of_a_shard_must_have_the_same_features(tmp_path):
    (tmp_path / "shard").mkdir()
    pq.write_table(pa.table({"x": [1], "y": [1], "label": [0]}), tmp_path / "shard" / "a.parquet")
    pq.write_table(pa.table({"x": [1], "z": [1], "label": [0]}), tmp_path / "shard" / "b.parquet")
    message = get_error_message(tmp_path)
    assert (
        "b.parquet: its columns differ from those of the snapshot's other files: missing ['y'], extra ['z']" in message
    )


def test_too_many_features_are_refused_before_any_row_is_read(tmp_path):
    header = ",".join(f"x{index}" for index in range(MAX_FEATURE_COUNT + 1))
    (tmp_path / "shard.csv").write_text(f"{header},label\nnot a valid row\n")
    assert "4097 features are selected, and the limit is 4096" in get_error_message(tmp_path)


def encode_table(file_format):
    table, sink = pa.table({"x": np.sin(np.arange(5000)), "label": np.arange(5000) % 2}), pa.BufferOutputStream()
    if file_format == "parquet":
        pq.write_table(table, sink, write_page_checksum=True)
    else:
        with pa.ipc.new_file(sink, table.schema) as writer:
            writer.write_table(table)
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize(
    ("file_name", "content"),
    [
        ("shard.parquet", b""),
        ("shard.parquet", encode_table("parquet")[:-100]),
        ("shard.parquet", encode_table("parquet")[:9000] + bytes(8) + encode_table("parquet")[9008:]),
        ("shard.parquet", b"PAR1" + bytes(50) + encode_table("parquet")[54:]),
        ("shard.parquet.gz", gzip.compress(encode_table("parquet"))),
        ("shard.arrow", b""),
        ("shard.arrow", encode_table("arrow")[:-100]),
        ("shard.csv.gz", gzip.compress(b"x,label\n" + b"1,0\n" * 1000)[:-12]),
    ],
    ids=lambda value: value if isinstance(value, str) else len(value),
)
def test_damaged_file_is_invalid_input(tmp_path, file_name, content):
    (tmp_path / file_name).write_bytes(content)
    assert f"{file_name}: the content is truncated, corrupt or in another format" in get_error_message(tmp_path)


@pytest.mark.parametrize("directory", [".", "absent"])
def test_missing_shard_or_snapshot_is_retryable(tmp_path, directory):
    with pytest.raises(DataUnavailableError, match=str(tmp_path)):
        load_shard(str(tmp_path / directory), "shard", DataSettings())


def test_corrupt_buffer_length_names_the_file(tmp_path):
    """Arrow allocates the stated length before it decompresses, and raises a `MemoryError`."""
    path = tmp_path / "s.arrow"
    table = pa.table({"a": [0.5] * 40, "label": [0, 1] * 20})
    with pa.ipc.new_file(path, table.schema, options=pa.ipc.IpcWriteOptions(compression="lz4")) as writer:
        writer.write_table(table)
    lz4_magic = b"\x04\x22\x4d\x18"
    path.write_bytes(
        path.read_bytes().replace((320).to_bytes(8, "little") + lz4_magic, (2**60).to_bytes(8, "little") + lz4_magic)
    )
    with pytest.raises(InputError, match=r"s\.arrow.*a length is corrupt"):
        load_shard(str(tmp_path), "s", DataSettings())


@pytest.mark.parametrize("message", ["malloc of size 1048576 failed", ""])
def test_allocation_that_may_succeed_later_is_not_invalid_content(message):
    with pytest.raises(DataUnavailableError, match="memory is exhausted"), translate_read_errors("file a"):
        raise MemoryError(message)


def test_flipped_bit_in_a_generated_file_is_detected(tmp_path):
    path = write_shard(SyntheticSpec(shard_count=1, rows_per_shard=2000, feature_count=4), 0, tmp_path)
    content = bytearray(path.read_bytes())
    content[2000] ^= 1
    path.write_bytes(content)
    assert "checksum" in get_error_message(tmp_path, path.stem)


def test_precision_of_integers_is_judged_on_the_whole_file(tmp_path):
    times = 1_800_000_000 * 10**9 + np.arange(40_003) * 10**7
    pq.write_table(pa.table({"time": times, "label": times % 2}), tmp_path / "shard.parquet", row_group_size=40_000)
    for part_count in 1, 2:
        assert len(load_shard(tmp_path, part_count=part_count).features) == len(times)
