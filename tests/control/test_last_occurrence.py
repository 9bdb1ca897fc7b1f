"""The logical time that a recurring name gets from the clock."""

from datetime import datetime

import pytest

from detnewton.control.order import find_last_occurrence
from detnewton.control.state import LogicalTime, SnapshotId


def parse_time(text):
    return datetime.fromisoformat(f"{text}+00:00").timestamp()


@pytest.mark.parametrize(
    ("pattern", "name", "now", "expected"),
    [
        ("hour-%H", "hour-11", "2027-01-09T12:34:56", "2027-01-09T11:00"),
        ("hour-%H", "hour-12", "2027-01-09T12:34:56", "2027-01-09T12:00"),
        ("hour-%H", "hour-12", "2027-01-09T12:00:00", "2027-01-09T12:00"),
        ("hour-%H", "hour-12", "2027-01-09T11:59:59.9", "2027-01-08T12:00"),
        ("hour-%H", "hour-23", "2027-01-01T00:05:00", "2026-12-31T23:00"),
        ("%H-%M", "12-35", "2027-01-09T12:34:56", "2027-01-08T12:35"),
        ("%a-%H", "Sat-13", "2027-01-09T12:34:56", "2027-01-02T13:00"),
        ("day-%d", "day-31", "2027-03-30T12:00:00", "2027-01-31T00:00"),
        ("%d-%H", "31-23", "2027-05-31T22:30:00", "2027-03-31T23:00"),
        ("%a-%H-%M", "Thu-12-00", "2027-01-09T12:34:56", "2027-01-07T12:00"),
        ("%m-%d", "01-10", "2027-01-09T12:34:56", "2026-01-10T00:00"),
    ],
)
def test_name_gets_the_start_of_its_last_period(pattern, name, now, expected):
    expected_time = LogicalTime("", int(parse_time(expected)))
    assert find_last_occurrence(pattern, name, parse_time(now)) == SnapshotId(name, expected_time)


@pytest.mark.parametrize(
    ("name", "now"),
    [("hour-24", "2027-01-09T12:00"), ("backfill", "2027-01-09T12:00"), ("hour-05", "1970-01-01T04:00")],
)
def test_name_without_an_occurrence_has_no_time(name, now):
    assert find_last_occurrence("hour-%H", name, parse_time(now)) == SnapshotId(name, None)
