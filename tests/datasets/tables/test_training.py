"""Delta Lake and Iceberg tables, written by their own libraries, as inputs and roots."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from detnewton.datasets.listing import DataLocation
from detnewton.datasets.table_logs.roots import find_current_files
from detnewton.errors import InputError
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.splits import FileEntry, FileMetadata, Split
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.readers.deleted_rows import encode_deleted_rows
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.tables import open_table
from testing.tables import (
    append_hours,
    assert_optimum,
    create_iceberg_table,
    create_rows,
    list_files,
    train_model,
)


@pytest.fixture
def delta_path(tmp_path):
    return append_hours(tmp_path / "table", [1, 2, 2, 3])


def test_delta_window_omits_deleted_rows_and_has_a_partition_feature(delta_path):
    DeltaTable(delta_path).delete("x > 1")
    model = train_model(delta_path / "hour=2", window=2, features=("x", "y", "hour"))
    rows = pa.concat_tables(create_rows(hour, seed) for seed, hour in enumerate([1, 2, 2]))
    assert_optimum(model, rows.filter(rows["x"].to_numpy() <= 1))
    assert (model.table_version, model.older_snapshots) == ("4", ["hour=1"])


def test_compaction_is_no_correction_but_an_overwrite_is(delta_path):
    original = list_files(delta_path, "hour=02")
    DeltaTable(delta_path).optimize.compact()
    compacted = list_files(delta_path, "hour=02")
    assert (original.file_count, compacted.file_count) == (2, 1)
    assert (compacted.digest, compacted.snapshot_key) == (original.digest, original.snapshot_key)
    write_deltalake(delta_path, create_rows(2, 9, 6000), mode="overwrite", predicate="hour = 2")
    assert list_files(delta_path, "hour=02").snapshot_key != original.snapshot_key
    assert list_files(delta_path, "hour=02", original.table_version) == original


def test_partition_is_complete_once_a_later_one_exists(delta_path):
    for completion, expected in ("marker", "hour=2"), ("job-commit", "hour=3"):
        location = DataLocation(str(delta_path), completion=completion)
        assert find_newest_snapshot(location, "_SUCCESS", "hour=%N", None)[0] == expected
    with pytest.raises(InputError, match="no partition of the table"):
        list_files(delta_path, "day=1")


def test_iceberg_columns_are_matched_by_field_id(tmp_path):
    table = create_iceberg_table(tmp_path)
    table.append(pa.concat_tables([create_rows(1, 0), create_rows(2, 1)]))
    for old_name, new_name in ("x", "z"), ("y", "x"), ("z", "y"):
        table.update_schema().rename_column(old_name, new_name).commit()
    model = train_model(f"{table.metadata_location}/hour=2", exclude=("hour",))
    assert_optimum(model, create_rows(2, 1).rename_columns(["y", "x", "label", "hour"]))
    assert model.table_version == str(table.current_snapshot().snapshot_id)


@pytest.mark.parametrize("part_count", [1, 3, 7])
def test_splits_partition_the_rows_that_are_not_deleted(tmp_path, part_count):
    pq.write_table(pa.table({"x": np.arange(160_000)}), tmp_path / "a.parquet", row_group_size=40_000)
    deleted = np.r_[0, 5, 40_000:80_000, 159_999]
    [file] = find_current_files(str(tmp_path))
    file = replace(file, metadata=FileMetadata(deleted_rows=encode_deleted_rows(deleted)))
    table, entry = open_table(file, TrainingSettings()), FileEntry(0, "a", "a", 1, True)
    spans = (s for part in range(part_count) for s in read_split_spans(table, ["x"], Split(entry, part, part_count)))
    actual = np.concatenate([next(span.read_columns(["x"])) for span in spans])
    np.testing.assert_array_equal(actual, np.delete(np.arange(160_000), deleted))


def test_imported_iceberg_files_are_matched_by_the_name_mapping(tmp_path):
    pq.write_table(rows := create_rows(1, 0), tmp_path / "a.parquet")
    (table := create_iceberg_table(tmp_path)).add_files([str(tmp_path / "a.parquet")])
    table.update_schema().rename_column("x", "z").commit()
    model = train_model(table.metadata_location, features=("z", "y"))
    assert_optimum(model, rows.rename_columns({"x": "z"}))
