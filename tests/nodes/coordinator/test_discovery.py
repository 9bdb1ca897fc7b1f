"""Finding a root's series, and its newest complete snapshot."""

import pytest

from detnewton.datasets.listing import DataLocation
from detnewton.errors import DetnewtonError
from detnewton.formats.snapshot_pattern import parse_logical_time
from detnewton.nodes.coordinator.inputs.discovery import discover_pattern, find_newest_snapshot


def create_root(root, complete, incomplete=""):
    for name in complete.split() + incomplete.split():
        (root / name).mkdir(parents=True, exist_ok=True)
    for name in complete.split():
        (root / name / "_SUCCESS").touch()
    return DataLocation(str(root))


@pytest.mark.parametrize(
    ("complete", "incomplete", "expected"),
    [
        ("hour-8 hour-9 hour-10", "hour-11 rerun-1", "hour-10"),
        ("hour-7 hour-7-copy hour-8-copy2 backfill", "", "hour-7"),
        ("2027-01-07T03 backfill 2027-01-07T03-copy", "", "2027-01-07T03"),
        ("hour-1 hour-2/part=0", "", "hour-1"),
        ("dt=1/hour=9 dt=1/hour=10 dt=1/tmp", "dt=2/hour=0", "dt=1/hour=10"),
        ("hour=1 hour=2 hour=2/region=us-east-1 hour=3/region=us-east-1", "", "hour=2"),
        ("hour=2 hour=3/shard=0 hour=3/shard=1", "", "hour=2"),
        ("hour=3 hour=3/shard=0", "", "hour=3"),
        ("dt=1/hour=23 dt=2/hour=0/dc=1", "", "dt=1/hour=23"),
        ("hour=1 hour=2/timezone=utc-8", "", "hour=1"),
        ("batch=1 batch=2/shard=0", "", "batch=1"),
        ("pt=20270228/hour=23 pt=20270301/hour=0", "", "pt=20270301/hour=0"),
        ("dt=1 dt=1/hour=23 dt=2/hour=0", "", "dt=2/hour=0"),
        ("y=2027/m=1/d=8/HH=3 y=2027/m=1/d=7", "", "y=2027/m=1/d=8/HH=3"),
        ("dt=1/event_hour=5", "", "dt=1/event_hour=5"),
        ("2027/12/31 2028/01/01", "2028/01/02", "2028/01/01"),
        ("2027/03/01/21", "2027/03/01/22 2027/03/01/23 2027/errors", "2027/03/01/21"),
    ],
)
def test_newest_complete_snapshot_of_the_only_series_is_found(tmp_path, complete, incomplete, expected):
    location = create_root(tmp_path, complete, incomplete)
    pattern = discover_pattern(location, "_SUCCESS")
    logical_time = parse_logical_time(pattern, expected)
    for above in None, logical_time - 1:
        assert find_newest_snapshot(location, "_SUCCESS", pattern, above) == (expected, logical_time)
    assert find_newest_snapshot(location, "_SUCCESS", pattern, logical_time) is None


def test_declared_pattern_selects_one_of_several_series(tmp_path):
    location = create_root(tmp_path, "shard=0/hour=1 shard=0/hour=2 shard=1/hour=3 rerun-9")
    assert find_newest_snapshot(location, "_SUCCESS", "shard=0/hour=%N", None) == ("shard=0/hour=2", 2)


@pytest.mark.parametrize(("complete", "incomplete"), [("", ""), ("hour-1/_temporary/00", "hour-2/eu backfill")])
def test_root_without_a_marker_has_no_pattern_yet(tmp_path, complete, incomplete):
    assert discover_pattern(create_root(tmp_path, complete, incomplete), "_SUCCESS") is None


@pytest.mark.parametrize(
    "complete",
    [
        "hour-1 hour-2 rerun-1", "2027-03-01 2027-03-01T05", "backfill", "08-01-2027", "hour=3/region=us-east-1",
        "hour-1/eu hour-2/eu", "2027-03-01/eu", "dt=1/batch=5", "shard=0/hour=1 shard=1/hour=1",
        "advertiser_id=20110315/hour=2",
    ],
)  # fmt: skip
def test_ambiguous_root_needs_a_declared_pattern(tmp_path, complete):
    with pytest.raises(DetnewtonError, match="set snapshot_pattern"):
        discover_pattern(create_root(tmp_path, complete), "_SUCCESS")
