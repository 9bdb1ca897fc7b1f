"""Open bugs of the choice of a snapshot's files and columns."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import combinations

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from detnewton import Model
from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation, has_marker
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.window import list_window
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import create_iceberg_table, create_rows, train_model
from tests.readers.csv_files import write_rows


def check_derived_window(root, names, expected_names):
    """The window of the first of `expected_names` must have those, or be refused."""
    write_rows(root, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))
    name, settings = expected_names[0], TrainingSettings(window=len(expected_names))
    spec = RetrainSpec(snapshot=name, manifest=[], settings=settings, snapshot_pattern=derive_pattern(name))
    with suppress(InputError):
        window_names = [item.snapshot for item in list_window(SnapshotSettings(root=str(root)), spec).snapshots]
        check_expectation(window_names == expected_names, window_names)


@pytest.mark.parametrize(("head", "tail"), [("2027-11-07T", ""), ("dt=2027-11-07/hour=", "/clicks")])
def test_window_has_the_repeated_hour_of_daylight_saving_time(tmp_path, head, tail):
    """A derived pattern is refused in exactly the windows that mix names with and without an offset."""
    names = [head + hour + tail for hour in ("03", "02", "01-0800", "01", "00")]
    write_rows(tmp_path, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))

    def list_names(window_names, pattern):
        settings = TrainingSettings(window=len(window_names))
        spec = RetrainSpec(snapshot=window_names[0], manifest=[], settings=settings, snapshot_pattern=pattern)
        return [item.snapshot for item in list_window(SnapshotSettings(root=str(tmp_path)), spec).snapshots]

    zoned_pattern = head.replace("2027-11-07", "%F") + "%H%{America/Los_Angeles}z" + tail
    for start, stop in combinations(range(len(names) + 1), 2):
        window_names = names[start:stop]
        assert list_names(window_names, zoned_pattern) == window_names
        if names[2] in window_names and len(window_names) > 1:
            with pytest.raises(InputError, match="has a UTC offset"):
                list_names(window_names, derive_pattern(names[start]))
        else:
            assert list_names(window_names, derive_pattern(names[start])) == window_names


@expect_known_issue("the ids have the names of hours that recur each day")
@pytest.mark.parametrize("name_format", ["2027-03-0{}/{}", "2027-03-0{}-{}", "2027/03/0{}/{}/clicks"])
@pytest.mark.parametrize("numbers", [(11, 12), (3, 7, 12), (0, 1, 2, 12), (12, 13, 23)])
def test_window_does_not_mix_small_ids_without_a_key(tmp_path, name_format, numbers):
    names = [name_format.format(day, number) for day in (1, 2) for number in numbers]
    check_derived_window(tmp_path, names, [name_format.format(day, 12) for day in (2, 1)])


@expect_known_issue("the ids of a single day have the names of its hours")
def test_window_does_not_mix_the_small_ids_of_the_first_day(tmp_path):
    check_derived_window(tmp_path, ["2027-03-01/11", "2027-03-01/12"], ["2027-03-01/12", "2027-02-28/12"])


@pytest.mark.parametrize(
    "days",
    [
        [range(24), range(13)],
        [range(14, 24), range(24)],
        [range(0, 24, 6)] * 3,
        [range(5, 24, 6)] * 3,
        [["09", "10", "11"]] * 3,
        [[12]] * 3,
        [range(24), range(6), range(6)],
        [[12, 18]] * 3,
        [range(9, 18)] * 3,
    ],
    ids=[
        "hourly",
        "late_start",
        "every_sixth",
        "every_sixth_to_23",
        "padded",
        "daily",
        "outage",
        "twice_daily",
        "business_hours",
    ],
)
def test_window_of_hours_without_a_key_needs_no_pattern(tmp_path, days):
    names = [f"2027-03-0{day}/{hour}" for day, hours in enumerate(days, 1) for hour in hours]
    write_rows(tmp_path, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))
    spec = RetrainSpec(snapshot=names[-1], manifest=[], settings=TrainingSettings(window=3))
    snapshots = list_window(SnapshotSettings(root=str(tmp_path)), spec).snapshots
    assert [item.snapshot for item in snapshots] == names[:-4:-1]


@pytest.mark.parametrize(
    "key", ["hour", "event_hr", pytest.param("batch", marks=expect_known_issue("a batch's number states no time"))]
)
def test_misdated_row_does_not_complete_an_hour_that_is_a_counter(tmp_path, key):
    """The rows are written now, when yesterday's hours 1 and 2 are past, and its hour 99 is yet to come."""
    day = f"{datetime.now(UTC) - timedelta(days=1):%F}"
    for hour, row_count in (1, 50), (2, 20), (99, 1):
        rows = create_rows(hour, hour, row_count).rename_columns({"hour": key})
        write_deltalake(
            tmp_path, rows.append_column("dt", [[day] * row_count]), partition_by=["dt", key], mode="append"
        )
    name, *_ = find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", f"dt=%Y-%m-%d/{key}=%N", None)
    check_expectation(name == f"dt={day}/{key}=1", name)


@expect_known_issue("it equals a lineage record, or a consumer's list of processed files")
@pytest.mark.parametrize(
    "log_path",
    [
        "data/.catalog/current",
        "_catalog/current",
        "data/.table_metadata/v1/files.json",
        ".txn_log/000001",
        "data/.state/current",
    ],
)
def test_file_that_an_unknown_log_has_removed_is_not_read(tmp_path, log_path):
    write_rows(tmp_path, "data/removed.csv", "data/current.csv", log_path)
    (tmp_path / log_path).write_text("current.csv\n")
    with suppress(InputError):
        paths = [file.path for file in find_files(str(tmp_path / "data"))]
        check_expectation(paths == [str(tmp_path / "data/current.csv")], paths)


@pytest.mark.parametrize(
    ("directory", "text"),
    [
        (".metadata", "version=4\n"),
        (".metadata", '{"source": "s3://raw/events.csv"}'),
        (".metadata", '{"output": "a.csv"}'),
        (".catalog.ignored", "a.csv\n"),
    ],
)
def test_hidden_directory_that_is_no_log_is_skipped(tmp_path, directory, text):
    write_rows(tmp_path, "a.csv", "b.csv", f"{directory}/current")
    (tmp_path / directory / "current").write_text(text)
    assert len(find_files(str(tmp_path))) == 2


def test_train_refuses_a_snapshot_with_fewer_parts_than_their_names_state(tmp_path):
    pq.write_table(rows := create_rows(0, 0), tmp_path / "part-00000-of-00002.parquet")
    with pytest.raises(InputError, match="has 1 of the 2 files"):
        train_model(tmp_path)
    (tmp_path / "_SUCCESS").touch()
    assert train_model(tmp_path).row_count == len(rows)


@pytest.mark.parametrize("completion", ["parent-marker", "job-commit"])
def test_commit_does_not_complete_a_snapshot_with_fewer_parts_than_their_names_state(tmp_path, completion):
    location = DataLocation(str(tmp_path), completion=completion)
    for index in range(2):
        write_rows(tmp_path, f"hour-1/part-{index}-of-2.csv", "_SUCCESS")
        assert has_marker(location, "hour-1") == (index == 1)


@expect_known_issue("without a marker, a paused writer equals a finished one")
def test_train_refuses_a_snapshot_that_has_only_its_first_part(tmp_path):
    pq.write_table(create_rows(0, 0), tmp_path / "part-00000.parquet")
    with suppress(InputError):
        check_expectation(False, train_model(tmp_path).row_count)


@pytest.mark.parametrize(
    "has_checksums", [True, pytest.param(False, marks=expect_known_issue("the altered page is a valid one"))]
)
def test_flipped_bit_in_a_parquet_page_is_refused(tmp_path, has_checksums):
    rows, path = create_rows(0, 0), tmp_path / "a.parquet"
    pq.write_table(rows, path, compression="none", use_dictionary=False, write_page_checksum=has_checksums)
    content = bytearray(path.read_bytes())
    content[content.index(rows["x"].to_numpy()[:2].tobytes()) + 7] ^= 0x80
    path.write_bytes(content)
    with suppress(InputError):
        check_expectation(False, train_model(tmp_path).row_count)


@pytest.mark.parametrize("earlier_count", [1, 5])
def test_where_accepts_a_numeric_column_that_was_added_to_a_table(tmp_path, earlier_count):
    for seed in range(earlier_count):
        write_deltalake(tmp_path / "table", create_rows(0, seed, 1000), mode="append")
    rows = create_rows(0, 9).append_column("z", [np.random.default_rng(1).normal(size=3000)])
    write_deltalake(tmp_path / "table", rows, mode="append", schema_mode="merge")
    result = run_command("train", "table", "--where=z > -100", "--workers=1", cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    assert "z" in Model.load(tmp_path / "model.json").feature_names


def test_evaluate_accepts_a_column_that_leaves_the_files(tmp_path):
    pq.write_table(create_rows(0, 0), tmp_path / "training.parquet")
    train_model(tmp_path / "training.parquet", missing="indicator").save(tmp_path / "model.json")
    (tmp_path / "hour").mkdir()
    pq.write_table(create_rows(0, 1), tmp_path / "hour/a.parquet")
    pq.write_table(create_rows(0, 2).drop_columns("y"), tmp_path / "hour/b.parquet")
    result = run_command("evaluate", "model.json", "hour", cwd=tmp_path)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    "data_path",
    ["ads/clicks/data", pytest.param("rows", marks=expect_known_issue("only the table's location is searched"))],
)
def test_marker_is_found_beside_the_data_files_of_an_iceberg_table(tmp_path, data_path):
    table = create_iceberg_table(tmp_path)
    table.transaction().set_properties({"write.data.path": (tmp_path / data_path).as_uri()}).commit_transaction()
    table.append(create_rows(9, 0))
    (tmp_path / data_path / "hour=9/_SUCCESS").touch()
    newest = find_newest_snapshot(DataLocation(table.metadata_location), "_SUCCESS", "hour=%N", None)
    check_expectation(newest and newest[0] == "hour=9", newest)


@expect_known_issue("a writer that stages no file equals one that has committed its job")
def test_job_commit_does_not_complete_the_first_part_of_a_streaming_writer(tmp_path):
    write_rows(tmp_path, "hour=1/part-00000.csv")
    newest = find_newest_snapshot(DataLocation(str(tmp_path), completion="job-commit"), "_SUCCESS", "hour=%N", None)
    check_expectation(newest is None, newest)
