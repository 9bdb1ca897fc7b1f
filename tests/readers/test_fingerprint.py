"""The fingerprint of a large Parquet file covers every byte."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.fingerprint import FULL_PARQUET_HASH_BYTES, hash_file
from detnewton.datasets.snapshots import find_shard_files
from detnewton.formats.fingerprints import get_byte_count
from detnewton.readers.errors import DataUnavailableError
from testing.shards import build_columns

COLUMNS = build_columns(60_000, 20)


def write_file(directory, name, columns):
    options = {"compression": None, "use_dictionary": False, "write_statistics": False, "row_group_size": 20_000}
    pq.write_table(pa.table(columns), directory / f"{name}.parquet", **options)
    (file,) = find_shard_files(str(directory), name)
    assert file.size > FULL_PARQUET_HASH_BYTES
    return file


@pytest.mark.parametrize("row_index", [0, 31_234, 59_999])
def test_one_changed_label_changes_the_fingerprint(tmp_path, row_index):
    labels = COLUMNS["label"].copy()
    labels[row_index] ^= 1
    original, copy, stale = (
        hash_file(write_file(tmp_path, name, columns)).fingerprint
        for name, columns in {"original": COLUMNS, "copy": COLUMNS, "stale": COLUMNS | {"label": labels}}.items()
    )
    assert get_byte_count(original) == get_byte_count(stale)
    assert original == copy != stale


def test_corrupt_copy_differs_and_absent_copy_has_no_fingerprint(tmp_path):
    file = write_file(tmp_path, "a", COLUMNS)
    (tmp_path / "b.parquet").write_bytes(bytes(file.size))
    assert hash_file(*find_shard_files(str(tmp_path), "b")).fingerprint != hash_file(file).fingerprint
    (tmp_path / "a.parquet").unlink()
    with pytest.raises(DataUnavailableError):
        hash_file(file)


def test_one_changed_cell_changes_the_fingerprint(tmp_path):
    values = COLUMNS["x7"].copy()
    values[12_345] *= -1
    file, stale = write_file(tmp_path, "a", COLUMNS), write_file(tmp_path, "b", COLUMNS | {"x7": values})
    assert hash_file(file) != hash_file(stale)
    assert hash_file(file) == hash_file(write_file(tmp_path, "c", COLUMNS))
