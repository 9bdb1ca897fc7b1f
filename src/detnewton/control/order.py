"""Gives a snapshot its logical time. Everything else only compares those times."""

from collections.abc import Iterable

from detnewton.control.state import LogicalTime, ModelRecord, SnapshotId
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.snapshot_pattern import (
    find_period_start,
    format_snapshot_name,
    get_time_scale,
    is_wrapping,
    matches_pattern,
    parse_logical_time,
)

_MAX_UNIX_TIME = 2**37
"""Within the range of `datetime`."""


def parse_snapshot(pattern: str, name: str) -> SnapshotId:
    value = parse_logical_time(pattern, name) if pattern else None
    return SnapshotId(name, None if value is None else LogicalTime(get_time_scale(pattern), value))


def resolve_snapshot(
    model: ModelRecord,
    name: str,
    schedule_patterns: Iterable[str | None] = (),
    declared_pattern: str | None = None,
    declared_time: int | None = None,
) -> tuple[SnapshotId, str]:
    """Return the snapshot that `name` stands for, and the pattern of its series, which may be empty.

    The time is the declared one, else the recorded one, else that which a known or a derived pattern gives the name.
    """
    recorded_time = record.time if (record := model.snapshots.get(name)) else None
    served_time = model.publication.snapshot.time if model.publication else None
    has_unix_time = declared_time is not None or (recorded_time is not None and not recorded_time.scale)
    # Without a schedule or a time, a name of the last wrapping series may be one of a new series of counters.
    own_pattern = model.pattern if has_unix_time or not is_wrapping(model.pattern) else None
    pattern = declared_pattern or _select_pattern(name, filter(None, (*schedule_patterns, own_pattern)))
    parsed, recurs = parse_snapshot(pattern, name), bool(pattern) and is_wrapping(pattern)
    if declared_time is not None:
        if recurs and not 0 <= declared_time < _MAX_UNIX_TIME:
            raise InputError(f"logical_time must be in Unix seconds for the pattern {pattern!r}, got {declared_time}")
        scale = get_time_scale(pattern) if declared_pattern else ""
        return SnapshotId(name, LogicalTime(scale, normalize_time(pattern, name, declared_time))), pattern
    if declared_pattern and not recurs:
        if parsed.time is None:
            raise InputError(f"snapshot {name!r} does not match snapshot_pattern {declared_pattern!r}")
        return parsed, pattern
    if parsed.time and served_time and recorded_time and parsed.time.scale == served_time.scale != recorded_time.scale:
        return parsed, pattern  # The record is of a series that the model has left.
    return SnapshotId(name, recorded_time or parsed.time), pattern


def normalize_time(pattern: str, name: str, time: int) -> int:
    """Return the start of the period of `name` if a wrapping `pattern` gives `time` that name, and otherwise `time`."""
    is_unix_time = bool(pattern) and is_wrapping(pattern) and 0 <= time < _MAX_UNIX_TIME
    return find_period_start(pattern, time) if is_unix_time and format_snapshot_name(pattern, time) == name else time


def _select_pattern(name: str, known_patterns: Iterable[str]) -> str:
    for pattern in known_patterns:
        if matches_pattern(pattern, name) if is_wrapping(pattern) else parse_logical_time(pattern, name) is not None:
            return pattern
    return derive_pattern(name) or ""
