import pytest

from detnewton.data.listing import DataLocation
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.discovery import find_nested_marker, find_newest_snapshot


@pytest.mark.parametrize(
    ("complete", "incomplete", "known", "expected"),
    [
        ("hour-8 hour-9 hour-10", "hour-11", "", "hour-10"),
        ("hour-8 hour-9 hour-10", "hour-11", "hour-9", "hour-10"),
        ("hour-8 hour-9 hour-10", "hour-11", "hour-10", None),
        ("hour-8 hour-9", "hour-10", "hour-8 hour-10", None),
        ("2027-01-07T03 backfill", "", "", "2027-01-07T03"),
        ("2027-01-07T03 backfill 2027-01-07T03-copy", "", "2027-01-07T03", None),
        ("2027-01-07T03 backfill", "", "backfill", "2027-01-07T03"),
        ("hour-1 hour-2 rerun-1", "", "", "hour-2"),
        ("hour-1 hour-2 rerun-1 rerun-2 rerun-3", "", "hour-1 rerun-3", "hour-2"),
        ("hour-1 hour-2", "", "rerun-1", "hour-2"),
        ("hour-1 hour-2/part=0", "", "", "hour-1"),
        ("dt=1/hour=9 dt=1/hour=10 dt=1/tmp", "dt=2/hour=0", "", "dt=1/hour=10"),
        ("dt=1/hour=9 dt=2/hour=0/part=0", "", "dt=1/hour=9", None),
        ("hour=1 hour=2 hour=2/region=us-east-1 hour=3/region=us-east-1", "", "", "hour=2"),
        ("hour=2 hour=3/shard=0 hour=3/shard=1", "", "", "hour=2"),
        ("hour=3 hour=3/shard=0", "", "", "hour=3"),
        ("dt=1/hour=23 dt=2/hour=0/dc=1", "", "", "dt=1/hour=23"),
        ("dt=1 dt=1/hour=23 dt=2/hour=0", "", "", "dt=2/hour=0"),
        ("y=2027/m=1/d=8/HH=3 y=2027/m=1/d=7", "", "", "y=2027/m=1/d=8/HH=3"),
        ("dt=1/event_hour=5", "", "", "dt=1/event_hour=5"),
        ("dt=1/batch=5 dt=1/batch=6", "", "dt=1/batch=5", "dt=1/batch=6"),
        ("2027/12/31 2028/01/01", "2028/01/02", "2027/12/31", "2028/01/01"),
    ],
)
def test_newest_complete_snapshot_of_one_form_is_found(tmp_path, complete, incomplete, known, expected):
    for name in complete.split() + incomplete.split():
        (tmp_path / name).mkdir(parents=True, exist_ok=True)
    for name in complete.split():
        (tmp_path / name / "_SUCCESS").touch()
    assert find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", known.split()) == expected


@pytest.mark.parametrize(
    ("names", "message"), [(["hour-1", "rerun-1"], "'hour-N' and 'rerun-N'"), (["backfill"], "contains a number")]
)
def test_names_without_an_order_are_reported(tmp_path, names, message):
    for name in names:
        (tmp_path / name).mkdir()
    with pytest.raises(DetnewtonError, match=message):
        find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", [])


@pytest.mark.parametrize("hours", [[3], [2, 3]])
def test_marked_partition_that_may_be_a_shard_is_reported(tmp_path, hours):
    for hour in hours:
        (tmp_path / f"hour={hour}/region=us-east-1").mkdir(parents=True)
        (tmp_path / f"hour={hour}/region=us-east-1/_SUCCESS").touch()
    with pytest.raises(DetnewtonError, match="'hour=3/region=us-east-1' is a snapshot or a shard of 'hour=3'"):
        find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", [])


@pytest.mark.parametrize(
    ("complete", "incomplete", "expected"),
    [
        ("2027/03/01/22 2027/03/01/23", "2027/03/02/00 2027/errors 2027/tmp", "2027/03/01/23"),
        ("2027/12/31/23", "2028/01/01/00", "2027/12/31/23"),
        ("2027-03-01/hour=05", "", "2027-03-01/hour=05"),
        ("dt=2027-03-01/05", "", "dt=2027-03-01/05"),
        ("day-1/hour-23 day-2/hour-0", "", "day-2/hour-0"),
        ("hour-1/eu hour-2/eu", "", "hour-2/eu"),
        ("", "", None),
        ("", "hour-1/eu 2027-copy hour-2/eu", None),
        ("hour-1/eu hour-1/us-east-1 hour-1/shard-00 hour-1/0", "", None),
        ("hour-1/_temporary/00", "", None),
        ("hour-1 hour-1/00 hour-2/00", "", None),
    ],
)
def test_nested_marker_is_found_unless_it_may_be_a_shard_of_a_first_snapshot(tmp_path, complete, incomplete, expected):
    for name in complete.split() + incomplete.split():
        (tmp_path / name).mkdir(parents=True, exist_ok=True)
    for name in complete.split():
        (tmp_path / name / "_SUCCESS").touch()
    assert find_nested_marker(DataLocation(str(tmp_path)), "_SUCCESS") == expected
