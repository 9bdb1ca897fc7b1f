from contextlib import nullcontext

import pytest

from detnewton.data.listing import DataLocation
from detnewton.data.names import is_time_partition
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.discovery import find_nested_marker, find_newest_snapshot
from tests.support.known_issues import check_expectation, expect_known_issue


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
        ("hour=1 hour=2/timezone=utc-8", "", "", "hour=1"),
        ("batch=1 batch=2/shard=0", "", "", "batch=1"),
        ("version=2/hour=1 version=2/hour=2", "", "", "version=2/hour=2"),
        ("pt=20270228/hour=23 pt=20270301/hour=0", "", "", "pt=20270301/hour=0"),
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


@pytest.mark.parametrize("inner_name", ["hour=2", "hour=3/dc=1"])
def test_outer_partition_that_may_be_a_shard_is_reported(tmp_path, inner_name):
    for name in ("shard=0/hour=1", "shard=1/hour=1", f"shard=1/{inner_name}"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "_SUCCESS").touch()
    with pytest.raises(DetnewtonError, match="the key 'shard' is no unit of time"):
        find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", [])


@pytest.mark.parametrize(
    ("key", "is_accepted"),
    [("advertiser_id", False), *((key, True) for key in ("run_id", "etl_run_id", "etlRunId", "date_id", "dt_id"))],
)
def test_outer_identifier_that_resembles_a_date_is_reported(tmp_path, key, is_accepted):
    for value in (20110315, 20110316):
        (directory := tmp_path / f"{key}={value}/hour=2").mkdir(parents=True)
        (directory / "_SUCCESS").touch()
    with nullcontext() if is_accepted else pytest.raises(DetnewtonError, match="is no unit of time"):
        assert find_newest_snapshot(DataLocation(str(tmp_path)), "_SUCCESS", []) == f"{key}=20110316/hour=2"


@pytest.mark.parametrize("key", ["daynr", "weeknr", "datecreated", "hourstart", "timeblock"])
def test_unit_of_time_may_have_a_suffix(key):
    assert is_time_partition(f"{key}=1")


@pytest.mark.parametrize(
    "key",
    ["eventdate", "event_date", "eventDate", "logtime", "timestamp", "dateKey", "dayofmonth", "hourLocal", "yyyyMMdd"],
)
def test_key_with_a_unit_of_time_is_a_time_partition(key):
    assert is_time_partition(f"{key}=1")


@pytest.mark.parametrize("key", ["timezone", "time_zone", "timeZone", "mandate_id", "runtime_id", "sentiment"])
def test_substring_of_another_word_is_no_unit_of_time(key):
    assert not is_time_partition(f"{key}=1")


@expect_known_issue("the search for nested markers examines only the last two directories of each level")
def test_nested_marker_is_found_before_empty_directories_of_future_hours(tmp_path):
    for hour in (21, 22, 23):
        (tmp_path / f"2027/03/01/{hour}").mkdir(parents=True)
    (tmp_path / "2027/03/01/21/_SUCCESS").touch()
    name = find_nested_marker(DataLocation(str(tmp_path)), "_SUCCESS")
    check_expectation(name == "2027/03/01/21", name)
