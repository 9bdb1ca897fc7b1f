"""The fingerprints of a large Parquet file: of every byte, and the sampled one of older manifests."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.fingerprint import FULL_PARQUET_HASH_BYTES, compute_sampled_fingerprint, hash_file
from detnewton.datasets.snapshots import find_shard_files
from detnewton.formats.fingerprints import get_byte_count, has_same_samples
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.parquet.pages import find_chunk_ranges
from testing.shards import build_columns

COLUMNS = build_columns(60_000, 20)


def write_file(directory, name, columns):
    options = {"compression": None, "use_dictionary": False, "write_statistics": False, "row_group_size": 20_000}
    pq.write_table(pa.table(columns), directory / f"{name}.parquet", **options)
    (file,) = find_shard_files(str(directory), name)
    assert file.size > FULL_PARQUET_HASH_BYTES
    return file


@pytest.mark.parametrize("label", ["label", "LABEL"])
@pytest.mark.parametrize("row_index", [0, 31_234, 59_999])
def test_one_changed_label_changes_the_fingerprint(tmp_path, row_index, label):
    labels = COLUMNS["label"].copy()
    labels[row_index] ^= 1
    original, copy, stale = (
        compute_sampled_fingerprint(write_file(tmp_path, name, columns), label)
        for name, columns in {"original": COLUMNS, "copy": COLUMNS, "stale": COLUMNS | {"label": labels}}.items()
    )
    assert get_byte_count(original) == get_byte_count(stale)
    assert has_same_samples(original, copy) and not has_same_samples(original, stale)


def test_fingerprints_for_different_labels_still_compare_the_samples(tmp_path):
    file, stale = write_file(tmp_path, "a", COLUMNS), write_file(tmp_path, "b", COLUMNS | {"x7": COLUMNS["x8"]})
    for label in ("x0", "absent"):
        expected = compute_sampled_fingerprint(file, label)
        assert has_same_samples(expected, compute_sampled_fingerprint(file, "label"))
        assert not has_same_samples(expected, compute_sampled_fingerprint(stale, "label"))


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False, "write_page_index": True, "compression": "zstd"}])
def test_chunk_ranges_are_those_that_arrow_reads(tmp_path, options):
    pq.write_table(pa.table(COLUMNS), path := tmp_path / "a.parquet", row_group_size=7000, **options)
    metadata = pq.read_metadata(path)
    chunks = [metadata.row_group(index).column(1) for index in range(metadata.num_row_groups)]
    expected = [(c.dictionary_page_offset or c.data_page_offset, c.total_compressed_size) for c in chunks]
    assert list(find_chunk_ranges(path.read_bytes()[-8 - metadata.serialized_size : -8], "x1")) == expected


def test_corrupt_copy_differs_and_absent_copy_has_no_fingerprint(tmp_path):
    file = write_file(tmp_path, "a", COLUMNS)
    (tmp_path / "b.parquet").write_bytes(bytes(file.size))
    fingerprint = compute_sampled_fingerprint(*find_shard_files(str(tmp_path), "b"), "label")
    assert fingerprint and not has_same_samples(fingerprint, compute_sampled_fingerprint(file, "label"))
    (tmp_path / "a.parquet").unlink()
    with pytest.raises(DataUnavailableError):
        compute_sampled_fingerprint(file, "label")


def test_one_changed_cell_between_the_samples_changes_the_whole_fingerprint(tmp_path):
    values = COLUMNS["x7"].copy()
    values[12_345] *= -1
    file, stale = write_file(tmp_path, "a", COLUMNS), write_file(tmp_path, "b", COLUMNS | {"x7": values})
    assert compute_sampled_fingerprint(file, "label") == compute_sampled_fingerprint(stale, "label")
    assert hash_file(file) != hash_file(stale)
    assert hash_file(file) == hash_file(write_file(tmp_path, "c", COLUMNS))
