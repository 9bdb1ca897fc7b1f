"""Open bugs of the choice of a snapshot's files and columns."""

from contextlib import suppress
from datetime import UTC, datetime
from itertools import combinations

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.window import list_window
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import create_rows, train_model
from tests.readers.csv_files import write_rows


def check_derived_window(root, names, expected_names):
    """The window of the first of `expected_names` must have those, or be refused."""
    write_rows(root, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))
    name, settings = expected_names[0], TrainingSettings(window=len(expected_names))
    spec = RetrainSpec(snapshot=name, manifest=[], settings=settings, snapshot_pattern=derive_pattern(name))
    with suppress(InputError):
        window_names = [item.catalog.snapshot for item in list_window(SnapshotSettings(root=str(root)), spec).snapshots]
        check_expectation(window_names == expected_names, window_names)


@pytest.mark.parametrize(("head", "tail"), [("2027-11-07T", ""), ("dt=2027-11-07/hour=", "/clicks")])
def test_window_has_the_repeated_hour_of_daylight_saving_time(tmp_path, head, tail):
    """A derived pattern is refused in exactly the windows that mix names with and without an offset."""
    names = [head + hour + tail for hour in ("03", "02", "01-0800", "01", "00")]
    write_rows(tmp_path, *(f"{name}/{file}" for name in names for file in ("a.csv", "_SUCCESS")))

    def list_names(window_names, pattern):
        settings = TrainingSettings(window=len(window_names))
        spec = RetrainSpec(snapshot=window_names[0], manifest=[], settings=settings, snapshot_pattern=pattern)
        return [item.catalog.snapshot for item in list_window(SnapshotSettings(root=str(tmp_path)), spec).snapshots]

    zoned_pattern = head.replace("2027-11-07", "%F") + "%H%{America/Los_Angeles}z" + tail
    for start, stop in combinations(range(len(names) + 1), 2):
        window_names = names[start:stop]
        assert list_names(window_names, zoned_pattern) == window_names
        if names[2] in window_names and len(window_names) > 1:
            with pytest.raises(InputError, match="has a UTC offset"):
                list_names(window_names, derive_pattern(names[start]))
        else:
            assert list_names(window_names, derive_pattern(names[start])) == window_names


@expect_known_issue("ids below 24 have the names of hours")
def test_window_does_not_mix_small_ids_without_a_key(tmp_path):
    names = [f"2027-03-0{day}/{number}" for day in (1, 2) for number in (11, 12)]
    check_derived_window(tmp_path, names, ["2027-03-02/12", "2027-03-01/12"])


@expect_known_issue("a counter gives no time to compare with that of the write")
def test_misdated_row_does_not_complete_an_hour_that_is_a_counter(tmp_path):
    """The rows are written now, on a day whose hour 99 is yet to come."""
    day = f"{datetime.now(UTC):%F}"
    for hour, row_count in (1, 50), (2, 20), (99, 1):
        rows = create_rows(hour, hour, row_count).append_column("dt", [[day] * row_count])
        write_deltalake(tmp_path, rows, partition_by=["dt", "hour"], mode="append")
    name, *_ = find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", "dt=%Y-%m-%d/hour=%N", None)
    check_expectation(name == f"dt={day}/hour=1", name)


@expect_known_issue("an unknown directory that is hidden or beside the input is ignored")
@pytest.mark.parametrize("log_path", ["data/.catalog/current", "_catalog/current"])
def test_file_that_an_unknown_log_has_removed_is_not_read(tmp_path, log_path):
    write_rows(tmp_path, "data/removed.csv", "data/current.csv", log_path)
    (tmp_path / log_path).write_text("current.csv\n")
    with suppress(InputError):
        paths = [file.path for file in find_files(str(tmp_path / "data"))]
        check_expectation(paths == [str(tmp_path / "data/current.csv")], paths)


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


@pytest.mark.parametrize(
    "earlier_count", [1, pytest.param(5, marks=expect_known_issue("the earlier files' null counts as a partition key"))]
)
def test_where_accepts_a_numeric_column_that_was_added_to_a_table(tmp_path, earlier_count):
    for seed in range(earlier_count):
        write_deltalake(tmp_path / "table", create_rows(0, seed, 1000), mode="append")
    rows = create_rows(0, 9).append_column("z", [np.random.default_rng(1).normal(size=3000)])
    write_deltalake(tmp_path / "table", rows, mode="append", schema_mode="merge")
    result = run_command("train", "table", "--where=z > -100", "--workers=1", cwd=tmp_path)
    check_expectation("extra ['z']" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_known_issue("only a column with an indicator may be absent")
def test_evaluate_accepts_a_column_that_leaves_the_files(tmp_path):
    pq.write_table(create_rows(0, 0), tmp_path / "training.parquet")
    train_model(tmp_path / "training.parquet", missing="indicator").save(tmp_path / "model.json")
    (tmp_path / "hour").mkdir()
    pq.write_table(create_rows(0, 1), tmp_path / "hour/a.parquet")
    pq.write_table(create_rows(0, 2).drop_columns("y"), tmp_path / "hour/b.parquet")
    result = run_command("evaluate", "model.json", "hour", cwd=tmp_path)
    check_expectation("column 'y' is missing" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
