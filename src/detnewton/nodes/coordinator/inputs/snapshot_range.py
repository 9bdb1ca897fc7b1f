"""Listing a range of one series of snapshots. Every function blocks."""

from collections.abc import Iterable
from itertools import takewhile

from detnewton.api import SnapshotList
from detnewton.datasets.listing import DataLocation
from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.snapshot_pattern import is_wrapping, parse_logical_time, validate_pattern
from detnewton.nodes.coordinator.inputs.discovery import derive_snapshot_pattern, select_series_pattern
from detnewton.nodes.coordinator.inputs.series import NameRange, iterate_snapshots, list_child_paths, sort_by_numbers
from detnewton.nodes.coordinator.inputs.table_window import iterate_partitions
from detnewton.readers.names import validate_name


def list_snapshot_range(
    location: DataLocation, first: str | None, last: str | None, pattern: str | None, known_patterns: Iterable[str] = ()
) -> SnapshotList:
    """Return the snapshots from `first` to `last`, inclusive. Neither bound has to exist.

    `pattern` defaults to the first of `known_patterns` that orders the bounds or, without bounds, any snapshot.
    """
    for name in (bounds := [name for name in (first, last) if name is not None]):
        validate_name("snapshot", name)
    log = open_table_log(location.root)

    def iterate_series(
        pattern: str, is_derived: bool = False, needed: NameRange | None = None
    ) -> Iterable[tuple[str, int]]:
        if log:
            return iterate_partitions(log, pattern, needed)
        return iterate_snapshots(location, pattern, is_derived=is_derived, needed=needed)

    def is_applicable(pattern: str) -> bool:
        if bounds:
            return parse_logical_time(pattern, bounds[0]) is not None
        return not is_wrapping(pattern) and any(iterate_series(pattern))

    pattern = pattern or next(filter(is_applicable, known_patterns), None)
    if log and not (pattern or bounds):
        raise InputError("the snapshots of a table need a first or a last name, or the pattern (--snapshot-pattern)")
    is_derived = not pattern
    pattern = pattern or (derive_pattern(bounds[0]) if bounds else _derive_root_pattern(location))
    if pattern is None:
        raise InputError(
            f"{f'the name {bounds[0]!r} does' if bounds else 'the directories of the root do'} not identify one "
            "series of snapshots and its order; set the pattern (--snapshot-pattern)"
        )
    validate_pattern(pattern)
    if is_wrapping(pattern):
        raise InputError(f"the names of the pattern {pattern!r} recur, so they have no order; list them (--snapshots)")
    first_time, last_time = (None if name is None else _parse_bound(pattern, name) for name in (first, last))
    reference = bounds[0] if bounds else next((name for name, _ in iterate_series(pattern)), "")
    needed = NameRange(reference, first, last) if pattern == derive_pattern(reference) else None
    series = iterate_series(pattern, is_derived, needed)
    items = takewhile(lambda item: first_time is None or item[1] >= first_time, series)
    return SnapshotList([name for name, time in items if last_time is None or time <= last_time][::-1], pattern)


def _parse_bound(pattern: str, name: str) -> int:
    if (logical_time := parse_logical_time(pattern, name)) is None:
        raise InputError(f"snapshot {name!r} does not match the pattern {pattern!r}")
    return logical_time


def _derive_root_pattern(location: DataLocation, parent: str = "") -> str | None:
    """Return the pattern of the deepest level of directories whose names are snapshots. They need no marker."""
    patterns = {path: derive_snapshot_pattern(path) for path in list_child_paths(location, parent)}
    if (pattern := select_series_pattern(patterns)) is None:
        return None
    newest = sort_by_numbers(path for path in patterns if patterns[path] == pattern)[0]
    return _derive_root_pattern(location, newest) or pattern
