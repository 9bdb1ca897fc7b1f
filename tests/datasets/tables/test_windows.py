"""The order of a table's partitions, their markers, and the evidence that one is complete."""

import json
import random
import time
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.types import StringType

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation
from detnewton.datasets.table_logs import iceberg
from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.listing import _find_absent_root
from detnewton.nodes.coordinator.inputs.table_window import iterate_partitions
from detnewton.nodes.coordinator.inputs.window import list_window
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import create_iceberg_table, create_rows

HOURS = [datetime(2027, 3, 1, hour, tzinfo=UTC) for hour in (8, 9, 10)]
PATTERN = "key=%Y-%m-%dT%H"


def create_keyed_rows(key, row_count):
    return create_rows(0, 0, row_count).append_column("key", pa.array([key] * row_count))


def write_delta(directory, row_counts):
    """Commit each key's rows, and return the root."""
    for key, row_count in row_counts.items():
        write_deltalake(directory, create_keyed_rows(key, row_count), partition_by=["key"], mode="append")
    return directory


def write_iceberg(directory, row_counts):
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", create_keyed_rows(next(iter(row_counts)), 1).schema)
    table.update_spec().add_identity("key").commit()
    for key, row_count in row_counts.items():
        table.append(create_keyed_rows(key, row_count))
    root = Path(table.location().removeprefix("file://"))
    (root / "metadata/version-hint.text").write_text(table.metadata_location.rpartition("/")[2])
    return root


def list_names(root, name, marker="", **settings):
    spec = RetrainSpec(snapshot=name, manifest=[], settings=TrainingSettings(window=3, **settings))
    return [item.snapshot for item in list_window(SnapshotSettings(root=str(root)), spec, marker).snapshots]


def find_complete_name(root, pattern=PATTERN, **fields):
    newest = find_newest_snapshot(DataLocation(str(root), **fields), "_SUCCESS", pattern, None)
    return newest and newest[0]


def format_hours(offsets):
    """Return the keys of the hours at `offsets` from now. A positive offset is over half an hour ahead."""
    now = datetime.fromtimestamp(time.time(), UTC)
    return [f"{now + timedelta(hours=offset + 0.5 * (offset > 0)):%Y-%m-%dT%H}" for offset in offsets]


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
def test_window_of_a_timestamp_key_has_every_spelling(tmp_path, write_table):
    root = write_table(tmp_path, dict.fromkeys(HOURS, 5))
    for spelling in "T{:02d}:00:00", " {:02d}:00", "T{:02d}:00:00Z", "T{:02d}:00:00+00:00", " {:02d}%3A00%3A00":
        names = list_names(root, "key=2027-03-01" + spelling.format(10))
        assert [name[15:17] for name in names] == ["10", "09", "08"], spelling


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
def test_window_of_unpadded_dates_is_chronological(tmp_path, write_table):
    root = write_table(tmp_path, {f"2027-3-{day}": 5 for day in range(8, 13)})
    assert list_names(root, "key=2027-3-12") == ["key=2027-3-12", "key=2027-3-11", "key=2027-3-10"]


def test_window_of_a_double_key(tmp_path):
    assert list_names(write_delta(tmp_path, {9.0: 5, 10.0: 5, 11.0: 5}), "key=11") == ["key=11", "key=10", "key=9"]


def test_file_that_predates_the_site_key_is_refused(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(create_rows(1, 0, 5))
    table.update_spec().add_identity("label").commit()
    table.append(create_rows(2, 0, 5))
    config = SnapshotSettings(root=table.metadata_location, site_partition="label")
    listing = list_window(config, RetrainSpec(snapshot="hour=2", manifest=[], settings=TrainingSettings(window=2)))
    assert "without the site's key 'label'" in listing.skipped_snapshots["hour=1"]


@pytest.mark.parametrize("seed", range(3))
def test_iceberg_dates_with_mixed_padding_are_ordered_across_manifests(tmp_path, seed):
    generator, table = random.Random(seed), create_iceberg_table(tmp_path)
    table.update_schema().add_column("dt", StringType()).commit()
    table.update_spec().add_identity("dt").commit()
    days = [datetime(2027, month, day) for month in (1, 2, 9, 10, 12) for day in (1, 3, 9, 10, 21)]
    texts = [day.strftime(generator.choice(["%F", "%F", "%Y-%-m-%-d", "%Y-%m-%-d"])) for day in days]
    shuffled = generator.sample(texts, len(texts))
    for start in range(0, len(texts), 3):
        keys = shuffled[start : start + 3]
        table.append(create_rows(1, 0, len(keys)).append_column("dt", [keys]))
    names = [name for name, _ in iterate_partitions(open_table_log(table.metadata_location), "dt=%F")]
    assert names == [f"dt={text}" for text in reversed(texts)]


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
@pytest.mark.parametrize(("keys", "name"), [([8, 9, 10], "key=010"), (HOURS, "key=2027-03-01T10")])
def test_marker_is_found_in_the_writers_directory(tmp_path, write_table, keys, name):
    root = write_table(tmp_path, dict.fromkeys(keys, 5))
    directories = sorted({path.parent for path in root.rglob("*.parquet")})
    for directory in directories:
        (directory / "_FINAL").touch()
    assert len(list_names(root, name, "_FINAL", label_marker="_FINAL")) == 3
    next(directory for directory in directories if "9" in directory.name).joinpath("_FINAL").unlink()
    assert len(list_names(root, name, "_FINAL", label_marker="_FINAL")) == 2


def test_marker_of_another_text_with_an_equal_number_does_not_count(tmp_path):
    write_delta(tmp_path, {"9": 5, "09": 5})
    (tmp_path / "key=9/_SUCCESS").touch()
    assert find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", "key=%N", None, {"key=9"}) is None


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
@pytest.mark.parametrize("future_offsets", [[], [1], [2, 3], [600_000, 600_001]])
def test_future_rows_complete_no_hour(tmp_path, write_table, future_offsets):
    complete_key, open_key, *future_keys = format_hours([-2, -1, *future_offsets])
    root = write_table(tmp_path, {complete_key: 50, open_key: 20} | dict.fromkeys(future_keys, 1))
    assert find_complete_name(root) == f"key={complete_key}"


def backdate_commit(directory, version, key):
    """Date the commit's file half an hour before the hour `key`, even if the current hour has changed since."""
    write_time = datetime.fromisoformat(f"{key}:00Z") - timedelta(minutes=30)
    commit = directory / f"_delta_log/{version:020d}.json"
    start, _, rest = commit.read_text().partition('"modificationTime":')
    commit.write_text(f'{start}"modificationTime":{int(write_time.timestamp()) * 1000}{rest[13:]}')


def test_future_row_completes_no_hour_when_its_time_has_come(tmp_path):
    complete_key, open_key, misdated_key = format_hours([-4, -3, -1])
    write_delta(tmp_path, {complete_key: 50, open_key: 20, misdated_key: 1})
    backdate_commit(tmp_path, 2, misdated_key)
    assert find_complete_name(tmp_path) == f"key={complete_key}"
    write_delta(tmp_path, {misdated_key: 10})
    assert find_complete_name(tmp_path) == f"key={open_key}"


@pytest.mark.parametrize("is_misdated", [True, False])
def test_compaction_keeps_the_write_time_of_rows(tmp_path, is_misdated):
    complete_key, open_key, last_key = format_hours([-4, -3, -1])
    write_delta(write_delta(tmp_path, {complete_key: 50, open_key: 20, last_key: 1}), {last_key: 1})
    for version in (2, 3) if is_misdated else (2,):
        backdate_commit(tmp_path, version, last_key)
    assert DeltaTable(tmp_path).optimize.compact()["numFilesAdded"] == 1
    assert find_complete_name(tmp_path) == f"key={complete_key if is_misdated else open_key}"


def test_compacted_keys_of_a_zone_ahead_of_utc_complete_each_other(tmp_path):
    keys = format_hours([-3, -2, -1])
    write_delta(write_delta(tmp_path, dict.fromkeys(keys, 5)), dict.fromkeys(keys, 5))
    for commit in (tmp_path / "_delta_log").glob("*.json"):
        start, _, rest = commit.read_text().partition('"modificationTime":')
        commit.write_text(f'{start}"modificationTime":{int(rest[:13]) - 8 * 3_600_000}{rest[13:]}')
    assert DeltaTable(tmp_path).optimize.compact()["numFilesAdded"] == 3
    assert find_complete_name(tmp_path) == f"key={keys[1]}"


@expect_known_issue("a compacted file's rows count as written at the partition's last write")
def test_late_rows_and_a_compaction_do_not_hide_a_zone_ahead_of_utc(tmp_path):
    keys = format_hours([-3, -2, -1, 6, 7])
    write_delta(tmp_path, dict.fromkeys(keys[:3], 50))
    for commit in (tmp_path / "_delta_log").glob("*.json"):
        start, _, rest = commit.read_text().partition('"modificationTime":')
        commit.write_text(f'{start}"modificationTime":{int(rest[:13]) - 8 * 3_600_000}{rest[13:]}')
    write_delta(tmp_path, dict.fromkeys(keys, 1))
    assert find_complete_name(tmp_path) == f"key={keys[3]}"
    DeltaTable(tmp_path).optimize.compact()
    check_expectation((name := find_complete_name(tmp_path)) == f"key={keys[3]}", name)


def test_tag_on_an_old_snapshot_lets_no_future_row_complete_an_hour(tmp_path):
    keys = format_hours([-9, -4, -3, -2, 700])
    root = write_iceberg(tmp_path, dict(zip(keys, [1, 50, 50, 20, 1], strict=True)))
    path = root / "metadata" / (root / "metadata/version-hint.text").read_text()
    metadata = json.loads(path.read_text())
    tagged, *_, parent, current = metadata["snapshots"]
    metadata["snapshots"] = [tagged | {"timestamp-ms": tagged["timestamp-ms"] - 8 * 3_600_000}, parent, current]
    metadata["refs"]["audit"] = {"type": "tag", "snapshot-id": tagged["snapshot-id"]}
    path.write_text(json.dumps(metadata))
    assert find_complete_name(root) == f"key={keys[2]}"


def test_catalog_root_finds_markers_and_waits_for_an_incomplete_partition(tmp_path, monkeypatch):
    directory, root = write_iceberg(tmp_path, {9: 50}), "iceberg://test/ads.clicks"
    monkeypatch.setattr(iceberg, "load_catalog", partial(load_catalog, uri=f"sqlite:///{tmp_path}/catalog.db"))
    assert find_complete_name(root, "key=%N") is None
    assert _find_absent_root(DataLocation(root)) is None
    (directory / "data/key=9/_SUCCESS").touch()
    assert find_complete_name(root, "key=%N") == "key=9"


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
def test_keys_of_a_zone_ahead_of_utc_complete_each_other(tmp_path, write_table):
    keys = format_hours([7, 8, 9])
    assert find_complete_name(write_table(tmp_path, dict.fromkeys(keys, 5))) == f"key={keys[1]}"


def test_partition_whose_rows_are_all_deleted_is_no_evidence(tmp_path):
    table = create_iceberg_table(tmp_path)
    for hour, row_count in (1, 50), (2, 20), (23, 1):
        table.append(create_rows(hour, hour, row_count))
    [task] = table.scan(row_filter="hour = 23").plan_files()
    pq.write_table(pa.table({"file_path": [task.file.file_path], "pos": [0]}), path := tmp_path / "deletes.parquet")
    delete_file = DataFile.from_args(
        content=DataFileContent.POSITION_DELETES,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=task.file.partition,
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as update:
        update.append_data_file(delete_file)
    assert find_complete_name(table.metadata_location, "hour=%N") == "hour=1"
    assert find_complete_name(table.metadata_location, "hour=%N", completion="job-commit") == "hour=2"
