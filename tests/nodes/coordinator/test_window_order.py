"""A window takes the preceding snapshots of its pattern, or is refused."""

import os

import pytest

from detnewton.cluster.source import prepare_source
from detnewton.config.coordinator import SnapshotSettings
from detnewton.errors import InputError
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs import series
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.readers.errors import DataUnavailableError
from testing.listings import create_files, get_names
from testing.snapshot_files import write_stated_time

FOUR_YEARS_SECONDS = 1461 * 86400
"""It keeps the dates, and makes every stated time positive."""


def create_snapshots(root, names):
    for name in names.split():
        create_files(root / name, "a.parquet", "_SUCCESS")


def list_series(root, name, window_size, **fields):
    spec = RetrainSpec(snapshot=name, manifest=[], settings=TrainingSettings(window=window_size), **fields)
    return list_window(SnapshotSettings(root=str(root), require_marker=False, trust_first_snapshot=True), spec)


def list_train_window(root, name, window_size, snapshot_pattern=None):
    source = prepare_source(str(root / name), None, root, TrainingSettings(window=window_size), snapshot_pattern)
    return list_series(source.root, source.snapshot, window_size, snapshot_pattern=snapshot_pattern or "")


@pytest.mark.parametrize(
    ("pattern", "expected", "excluded"),
    [
        ("", "hour-10 hour-9 hour-007", "hour-11 hour-8-copy"),
        ("", "dt=2027-03-03/batch=7 dt=2027-03-03/batch=6 dt=2027-03-02/batch=10", "dt=2027-03-03/batch=8"),
        ("", "day=3/hour=0 day=2/hour=23 day=2/hour=9", "day=3/hour=1"),
        ("", "2026-10-25T02:00+01:00 2026-10-25T02:30+02:00 2026-10-25T02:00+02:00", "2026-10-25T02:30+01:00"),
        ("", "clicks2027/01/01/00 clicks2026/12/31/23", "views2026/12/31/22"),
        ("", "2026/12/30/23/clicks 2026/12/30/22/clicks", "2026/12/30/21/views"),
        ("%d-%m-%Y", "08-01-2027 07-01-2027 20-12-2026 07-12-2026", "01-02-2027"),
        ("%d-%b-%Y", "01-Feb-2027 31-Jan-2027 01-Feb-2026", "01-Apr-2027"),
        ("%d/%m/%Y", "01/02/2027 31/01/2027 01/01/2027 31/12/2026", "01/03/2027"),
        ("hour=%H/dt=%F", "hour=00/dt=2027-03-02 hour=23/dt=2027-03-01", "hour=01/dt=2027-03-02"),
        ("dt=%N/advertiser_id=7", "dt=2/advertiser_id=7 dt=1/advertiser_id=7", "dt=2/advertiser_id=6"),
        ("id=7/%F", "id=7/2027-03-03 id=7/2027-03-02", "id=6/2027-03-01 id=7/2027-02-30"),
        ("jahr=%Y/monat=%m/tag=%d", "jahr=2027/monat=03/tag=01 jahr=2027/monat=02/tag=28", "jahr=2027/monat=03/tag=02"),
        ("%F-%R%{America/Los_Angeles}z", "2026-11-01-02:00 2026-11-01-01:00-0800 2026-11-01-01:00", "2026-11-01-03:00"),
    ],
)
def test_window_has_the_preceding_snapshots_of_its_series(tmp_path, pattern, expected, excluded):
    create_snapshots(tmp_path, f"{expected} {excluded}")
    names = expected.split()
    listing = list_series(tmp_path, names[0], 9, snapshot_pattern=pattern)
    assert get_names(listing) == get_names(list_train_window(tmp_path, names[0], 9, pattern or None)) == names
    assert sorted(listing.logical_times, key=listing.logical_times.get, reverse=True) == names[1:]


@pytest.mark.parametrize("list_snapshots", [list_series, list_train_window])
@pytest.mark.parametrize(
    "name", ["08-01-2027", "08/01/2027", "dt=2027-03-03/advertiser_id=7", "dt=2/advertiser_id=7", "latest"]
)
def test_only_a_window_of_an_ambiguous_name_is_refused(tmp_path, list_snapshots, name):
    create_snapshots(tmp_path, name)
    assert len(list_snapshots(tmp_path, name, 1).snapshots) == 1
    with pytest.raises(InputError, match=r"order of the snapshots' names.*--snapshot-pattern"):
        list_snapshots(tmp_path, name, 2)


@pytest.mark.parametrize("list_snapshots", [list_series, list_train_window])
def test_name_must_match_the_declared_pattern(tmp_path, list_snapshots):
    create_snapshots(tmp_path, "hour-1")
    with pytest.raises(InputError, match="does not match"):
        list_snapshots(tmp_path, "hour-1", 2, snapshot_pattern="%F")


@pytest.mark.parametrize("prefix", ["advertisers/20011", "mnt/d", "model_w", "customer="])
def test_train_stays_in_a_parent_whose_number_is_no_time(tmp_path, prefix):
    create_snapshots(tmp_path, f"{prefix}1/hour=1 {prefix}0/hour=1")
    assert get_names(list_train_window(tmp_path, f"{prefix}1/hour=1", 2)) == ["hour=1"]


@pytest.mark.parametrize(
    ("pattern", "name", "expected"),
    [
        ("hour-%H", "hour-01", {"hour-00": 0, "hour-23": -3600, "hour-02": -22 * 3600}),
        ("%d-%m", "01-01", {"31-12": 3600 - 86400, "08-12": 3600 - 24 * 86400}),
        ("latest", "latest", {}),
    ],
)
def test_wrapping_window_takes_the_preceding_periods_of_one_cycle(tmp_path, pattern, name, expected):
    create_snapshots(tmp_path, " ".join([name, *expected, "hour-99"]))
    for older_name, time in expected.items():
        write_stated_time(tmp_path / older_name, time + FOUR_YEARS_SECONDS)
    listing = list_series(tmp_path, name, 48, snapshot_pattern=pattern, logical_time=3600 + FOUR_YEARS_SECONDS)
    assert get_names(listing) == [name, *expected]
    assert listing.logical_times == {name: time + FOUR_YEARS_SECONDS for name, time in expected.items()}


@pytest.mark.parametrize("logical_time", [None, 7200])
def test_wrapping_window_needs_a_logical_time_in_its_period(tmp_path, logical_time):
    with pytest.raises(InputError, match="--logical-time"):
        list_series(tmp_path, "hour-01", 2, snapshot_pattern="hour-%H", logical_time=logical_time)


def test_window_lists_only_the_parents_that_it_needs(tmp_path, monkeypatch):
    def list_child_names(location, path, list_names=series.list_child_names):
        listed_paths.append(path)
        return list_names(location, path)

    listed_paths = []
    create_snapshots(tmp_path, " ".join(f"2027/{month}/{day}/0" for month in (1, 2, 3, 4) for day in (1, 2, 3)))
    monkeypatch.setattr(series, "list_child_names", list_child_names)
    assert get_names(list_series(tmp_path, "2027/3/1/0", 2)) == ["2027/3/1/0", "2027/2/3/0"]
    assert listed_paths == ["", "2027", "2027/3", "2027/3/1", "2027/2", "2027/2/3"]


@pytest.mark.parametrize("names", ["31-12-2026 01-01-2027", "31/12/2026 01/01/2027"])
def test_unmarked_snapshot_without_an_order_is_compared_with_those_written_earlier(tmp_path, names):
    earlier_name, name = names.split()
    create_files(tmp_path, f"{earlier_name}/a.parquet", f"{earlier_name}/b.parquet", f"{name}/a.parquet")
    os.utime(tmp_path / earlier_name / "a.parquet", (1, 1))
    with pytest.raises(DataUnavailableError, match="lacks files of 1 of the 2 shards"):
        list_series(tmp_path, name, 1)
