"""Formatting, parsing and deriving snapshot patterns."""

import time
from datetime import UTC, datetime

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from detnewton.config.coordinator import ScheduleSettings
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.snapshot_pattern import (
    format_snapshot_name,
    get_time_scale,
    is_wrapping,
    matches_pattern,
    parse_logical_time,
    validate_pattern,
)

DERIVABLE_PATTERNS = [
    "%Y-%m", "%Y%m%d", "%Y%m%d%H", "%Y%m%d%H%M%S", "%Y%m%d-%H%M", "%Y-%m-%dT%H", "%Y/%m/%d/%H", "clicks%Y/%m/%d/%H/raw",
    "dt=%Y-%m-%d/hour=%H", "y=%Y/m=%m/d=%d/h=%H/m=%M", "%G-W%V", "ts=%Y-%m-%d %H%%3A%M%%3A%S", "%Y-%m-%dT%H:%M%z",
    "%Y-%m-%dT%H:%M:%S.000%z", "run_id=%Y%m%d/eventHour=%H",
]  # fmt: skip
STRFTIME_PATTERNS = [
    *DERIVABLE_PATTERNS, "%d-%m-%Y", "%-d.%-m.%Y", "%d%b%y/%H", "%^B %e, %Y", "%D/%k", "%c", "%x %X", "%F %r %Z",
    "%F/%l%P", "%y%j", "%C%y-%m", "%G-W%V-%u", "%g%V/%a", "%Y/%U", "%Y/%W", "%Y/%U/%w", "%Y/%W/%A", "hour=%H/dt=%F",
    "%Y/%m/%d/%R_%d-%m-%Y", "%Y", "%Y-%4m-%_d", "%EY-%Om",
]  # fmt: skip
OTHER_PATTERNS = ["ts=%s", "%FT%H%:z", "%F-%R%{America/Los_Angeles}z"]
WRAPPING_PATTERNS = ["latest", "hour-2", "hour-%H", "%d-%m", "%Y-%d", "%Y-%m/%H", "%F-%I", "%F-%M", "%Y-%a", "100%%"]
UNIX_TIMES = st.integers(10**9, 3 * 10**9)
DURATIONS = st.integers(0, 7200) | st.integers(0, 10**8)


def parse_instant(text):
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp())


@pytest.mark.parametrize("pattern", STRFTIME_PATTERNS + OTHER_PATTERNS)
@settings(derandomize=True, deadline=None)
@given(UNIX_TIMES, DURATIONS)
@example(parse_instant("2026-12-31T23:59:59"), 1)
@example(parse_instant("2026-11-01T08:45"), 1800)
def test_format_and_parse_round_trip_and_preserve_order(pattern, unix_time, duration):
    names = [format_snapshot_name(pattern, item) for item in (unix_time, unix_time + duration)]
    earlier, later = (parse_logical_time(pattern, name) for name in names)
    assert [format_snapshot_name(pattern, item) for item in (earlier, later)] == names
    assert earlier <= unix_time and format_snapshot_name(pattern, earlier - 1) != names[0]
    assert earlier == later if names[0] == names[1] else earlier < later


@settings(derandomize=True, deadline=None)
@given(UNIX_TIMES)
def test_names_equal_those_of_strftime(unix_time):
    for pattern in STRFTIME_PATTERNS + WRAPPING_PATTERNS:
        validate_pattern(pattern)
        assert format_snapshot_name(pattern, unix_time) == time.strftime(pattern, time.gmtime(unix_time))
        assert get_time_scale(pattern) == ""


@settings(derandomize=True, deadline=None)
@given(UNIX_TIMES, st.integers(0, 10**6), st.integers(10**9, 19 * 10**8))
@example(10**9, 2027, 1801202712)
def test_names_of_one_series_derive_one_pattern(unix_time, counter, timestamp):
    for pattern in DERIVABLE_PATTERNS:
        assert derive_pattern(format_snapshot_name(pattern, unix_time)) == pattern
    assert derive_pattern(format_snapshot_name("year=%Y/month=%-m/day=%-d", unix_time)) == "year=%Y/month=%m/day=%d"
    assert derive_pattern(f"hour-{counter}") == derive_pattern(f"hour-{counter:03}") == "hour-%N"
    assert derive_pattern(f"ts={timestamp}") == "ts=%N"


@pytest.mark.parametrize("pattern", ["day=%N/hour=%N", "%s/batch=%N", "run-%N-%s"])
@settings(derandomize=True, deadline=None)
@given(*[st.tuples(st.integers(0, 2**30 - 1), st.integers(0, 2**30 - 1))] * 2)
def test_several_numbers_are_ordered_from_the_left(pattern, first, second):
    template = pattern.replace("%N", "%s")
    first_time, second_time = (parse_logical_time(pattern, template % item) for item in (first, second))
    assert (first_time < second_time) == (first < second) and first_time < 2**63
    assert get_time_scale(pattern) == pattern and format_snapshot_name(pattern, 0) is None


@pytest.mark.parametrize("pattern", WRAPPING_PATTERNS)
def test_wrapping_pattern_gives_no_logical_time(pattern):
    name = format_snapshot_name(pattern, 0)
    assert is_wrapping(pattern) and matches_pattern(pattern, name) and parse_logical_time(pattern, name) is None


@pytest.mark.parametrize(
    ("pattern", "name", "expected"),
    [
        ("hour-%N", "hour-007", 7),
        ("%N", str(2**63 - 1), 2**63 - 1),
        ("%N", str(2**63), None),
        ("hour-%N", "hour-7-copy", None),
        ("%F/id=7", "2027-03-01/id=6", None),
        ("%F", "2027-02-30", None),
        ("%Y/%F", "2026/2027-03-01", None),
        ("%Y%m%d", "2027111", None),
        ("%FT%H%z", "2026-10-25T02+02:00", parse_instant("2026-10-25T00:00")),
        ("%FT%H%z", "2026-10-25T02+01", parse_instant("2026-10-25T01:00")),
        ("%FT%H%z", "2026-10-25T02-0330", parse_instant("2026-10-25T05:30")),
        ("%FT%H%z", "2026-10-25T02Z", parse_instant("2026-10-25T02:00")),
        ("%FT%H%z", "2026-10-25T02+99", None),
        ("%FT%H%{Europe/Berlin}z", "2026-10-25T02", parse_instant("2026-10-25T00:00")),
        ("%FT%H%{Europe/Berlin}z", "2026-10-25T02+0100", parse_instant("2026-10-25T01:00")),
    ],
)
def test_name_is_parsed(pattern, name, expected):
    assert parse_logical_time(pattern, name) == expected


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("dt=2027-03-01/batch=5", "dt=%Y-%m-%d/batch=%N"),
        ("day=3/hour=5", "day=%N/hour=%N"),
        ("year=2027/week=5/day=1", "year=%G/week=%V/day=%N"),
        ("2026-11-01T01-0800", "%Y-%m-%dT%H%z"),
        ("top%-7", "top%%-%N"),
    ],
)
def test_unambiguous_name_derives_its_pattern(name, expected):
    assert derive_pattern(name) == expected


@pytest.mark.parametrize(
    "name",
    [
        "backfill", "08-01-2027", "08012027", "08-01-27", "08-01-2027-05", "08-Jan-2027", "08-Jan-2027-05", "Jan-08",
        "2027-13-01", "day=8/month=1/year=2027", "hour=05/dt=2027-03-01", "dt=2027-03-03/advertiser_id=7",
        "advertiser=7/dt=2027-03-03", "advertiser_id=20110315/hour=2", "shard=1/hour=2", "hour=3/region=us-east-1",
    ],
)  # fmt: skip
def test_ambiguous_name_derives_no_pattern(name):
    assert derive_pattern(name) is None


@pytest.mark.parametrize("pattern", ["", "a//%F", "%Q", "50%", "%H-%N", "%Y-%N-%m", "%F%{Nowhere/City}z", "%F%{}z"])
def test_invalid_pattern_is_refused(pattern):
    with pytest.raises(InputError, match="snapshot_pattern"):
        validate_pattern(pattern)


def test_schedule_with_a_counter_needs_a_marker():
    assert ScheduleSettings(snapshot_pattern="hour-%N").marker
    with pytest.raises(ValueError, match="marker must not be empty"):
        ScheduleSettings(snapshot_pattern="hour-%N", marker="")
