"""No range and no table's window omits the hour that repeats when daylight saving time ends."""

from itertools import combinations_with_replacement

import pytest
from deltalake import write_deltalake

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation
from detnewton.errors import InputError
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.snapshot_range import list_snapshot_range
from detnewton.nodes.coordinator.inputs.window import list_window
from testing.tables import create_rows
from tests.readers.csv_files import write_rows

NAMES = [f"ts=2027-11-07T{hour}" for hour in ("00", "01", "01-0800", "02", "03")]
ZONED_PATTERN = "ts=%FT%H%{America/Los_Angeles}z"


def write_snapshots(root, is_table):
    if is_table:
        for name in NAMES:
            rows = create_rows(0, 0, 10).append_column("ts", [[name.removeprefix("ts=")] * 10])
            write_deltalake(root, rows, partition_by=["ts"], mode="append")
    else:
        write_rows(root, *(f"{name}/a.csv" for name in NAMES))


@pytest.mark.parametrize("is_table", [False, True])
def test_range_has_the_repeated_hour_or_is_refused(tmp_path, is_table):
    write_snapshots(tmp_path, is_table)
    location = DataLocation(str(tmp_path))
    ranges = [(NAMES[i], NAMES[j], NAMES[i : j + 1]) for i, j in combinations_with_replacement(range(len(NAMES)), 2)]
    ranges += [(name, None, NAMES[index:]) for index, name in enumerate(NAMES)]
    ranges += [(None, name, NAMES[: index + 1]) for index, name in enumerate(NAMES)]
    for first, last, expected in ranges:
        assert list_snapshot_range(location, first, last, ZONED_PATTERN).snapshots == expected
        if NAMES[2] in expected and len(expected) > 1:
            with pytest.raises(InputError, match=r"has a UTC offset|does not match"):
                list_snapshot_range(location, first, last, None)
        else:
            assert list_snapshot_range(location, first, last, None).snapshots == expected


def test_window_of_a_table_has_the_repeated_hour_or_is_refused(tmp_path):
    def list_names(names, pattern):
        settings = TrainingSettings(window=len(names))
        spec = RetrainSpec(snapshot=names[-1], manifest=[], settings=settings, snapshot_pattern=pattern)
        return [item.snapshot for item in list_window(SnapshotSettings(root=str(tmp_path)), spec).snapshots]

    write_snapshots(tmp_path, is_table=True)
    for first, last in combinations_with_replacement(range(len(NAMES)), 2):
        expected = NAMES[first : last + 1]
        assert list_names(expected, ZONED_PATTERN) == expected[::-1]
        if NAMES[2] in expected and len(expected) > 1:
            with pytest.raises(InputError, match="has a UTC offset"):
                list_names(expected, None)
        else:
            assert list_names(expected, None) == expected[::-1]
