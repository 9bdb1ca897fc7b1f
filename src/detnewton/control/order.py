"""Gives a snapshot its logical time. Everything else only compares those times."""

from collections.abc import Iterable

from detnewton.control.state import LogicalTime, ModelRecord, SnapshotId
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.snapshot_pattern import get_time_scale, is_wrapping, matches_pattern, parse_logical_time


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
    known_patterns = [pattern for pattern in (*schedule_patterns, model.pattern) if pattern]
    recorded_time = record.time if (record := model.snapshots.get(name)) else None
    pattern = declared_pattern or _select_pattern(name, known_patterns, recorded_time)
    parsed = parse_snapshot(pattern, name)
    if declared_time is not None:
        reference = model.publication.snapshot.time if model.publication and not declared_pattern else None
        scale = reference.scale if reference else get_time_scale(pattern) if declared_pattern else ""
        return SnapshotId(name, LogicalTime(scale, declared_time)), pattern
    if declared_pattern and not is_wrapping(declared_pattern):
        if parsed.time is None:
            raise InputError(f"snapshot {name!r} does not match snapshot_pattern {declared_pattern!r}")
        return parsed, pattern
    return SnapshotId(name, recorded_time or parsed.time), pattern


def _select_pattern(name: str, known_patterns: list[str], recorded_time: LogicalTime | None) -> str:
    for pattern in known_patterns:
        if parse_logical_time(pattern, name) is not None:
            return pattern
    recurs = recorded_time is not None and not recorded_time.scale
    wrapping_patterns = (pattern for pattern in known_patterns if recurs and matches_pattern(pattern, name))
    return next(wrapping_patterns, None) or derive_pattern(name) or ""
