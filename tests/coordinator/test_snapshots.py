import calendar

import pytest

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.data.manifest import build_manifest, write_manifest
from detnewton.formats.settings import DataSettings
from detnewton.nodes.coordinator.schedule import compute_due_time, format_snapshot
from detnewton.nodes.coordinator.snapshots import find_manifest
from tests.support.shards import write_shards

SHARDS = ("shard-0", "shard-1", "shard-2")


def list_sizes(config, marker="", **settings):
    manifest = find_manifest(config, "hour-1", DataSettings(**settings), marker)
    return [(entry.shard, entry.row_count, entry.is_upper_bound) for entry in manifest]


def test_late_shard_counts_at_its_upper_bound(tmp_path):
    write_shards(tmp_path / "hour-1", shard_count=2, row_count=50)
    config = SnapshotSettings(root=str(tmp_path), shards=SHARDS, max_shard_rows=80)
    assert list_sizes(config) == [("shard-0", 50, False), ("shard-1", 50, False), ("shard-2", 80, True)]


def test_configured_shards_need_no_data_root():
    assert list_sizes(SnapshotSettings(shards=SHARDS, max_shard_rows=80)) == [(shard, 80, True) for shard in SHARDS]


def test_unknown_denominator_names_the_remedy(tmp_path):
    write_shards(tmp_path / "hour-1", shard_count=2, row_count=50)
    with pytest.raises(DataUnavailableError, match="send a manifest"):
        list_sizes(SnapshotSettings())
    with pytest.raises(DataUnavailableError, match=r"'shard-2'.*max_shard_rows is not set"):
        list_sizes(SnapshotSettings(root=str(tmp_path), shards=SHARDS))
    with pytest.raises(DataUnavailableError, match="max_shard_weight is not set"):
        list_sizes(SnapshotSettings(shards=SHARDS, max_shard_rows=80), weight="weight")
    with pytest.raises(DataUnavailableError, match="has no _DONE file"):
        list_sizes(SnapshotSettings(root=str(tmp_path)), marker="_DONE")


@pytest.mark.parametrize(("minute", "expected"), [(1, "2027-01-06T22"), (2, "2027-01-06T23"), (59, "2027-01-06T23")])
def test_pattern_names_the_previous_hour_in_utc(minute, expected):
    settings = ScheduleSettings(offset_seconds=120, snapshot_pattern="%Y-%m-%dT%H", snapshot_lag_seconds=3600)
    due_at = compute_due_time(settings, calendar.timegm((2027, 1, 7, 0, minute, 0)))
    assert format_snapshot(settings, due_at) == expected


def test_files_alone_are_the_denominator_only_with_a_marker_or_a_manifest(tmp_path):
    directory = tmp_path / "hour-1"
    write_shards(directory, shard_count=2, row_count=50)
    config, expected = SnapshotSettings(root=str(tmp_path)), [("shard-0", 50, False), ("shard-1", 50, False)]
    with pytest.raises(DataUnavailableError, match="has no _SUCCESS file"):
        list_sizes(config)
    assert list_sizes(SnapshotSettings(root=str(tmp_path), require_marker=False)) == expected
    (directory / "_SUCCESS").touch()
    assert list_sizes(config) == expected
    (directory / "_SUCCESS").rename(directory / "_DONE")
    assert list_sizes(config, marker="_DONE") == expected
    write_manifest(str(directory), DataSettings(), build_manifest(str(directory), DataSettings()))
    assert list_sizes(config) == expected
