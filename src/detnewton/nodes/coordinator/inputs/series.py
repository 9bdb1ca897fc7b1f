"""Listing the directories that match a snapshot pattern, newest first. Every function blocks."""

import re
import string
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from detnewton.datasets.listing import DataLocation
from detnewton.datasets.snapshots import get_snapshot_uri, list_snapshots
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import estimate_time_across_offset
from detnewton.formats.snapshot_pattern import (
    escape_literal,
    format_snapshot_name,
    get_unit_seconds,
    is_wrapping,
    list_prefix_patterns,
    matches_pattern,
    parse_logical_time,
)
from detnewton.readers.errors import DataUnavailableError

UnlistedHandler = Callable[[str, str], None]
"""Receives each directory of snapshots, such as a date's, that is omitted for a persistent error, and the cause."""

_NUMBER = re.compile("[0-9]+")
_KEYLESS_FIELD = re.compile(r"%[a-zA-Z][-_./ ](%[mdHMS])([^%/]*)\Z")
_MAX_CYCLE_SECONDS = 366 * 86400


class NameRange(NamedTuple):
    """The part of a series that is needed, in which a derived pattern must not skip a name for its UTC offset."""

    reference: str
    """Any name that matches the pattern."""
    first: str | None = None
    last: str | None = None

    def estimate_time(self, prefix: str, path: str) -> int | None:
        """Return the time of `path` if it is in the range, and only its offset keeps it from matching `prefix`."""
        depth = path.count("/") + 1
        reference, first, last = ("/".join(name.split("/")[:depth]) if name else "" for name in self)
        if (estimate := estimate_time_across_offset(prefix, path, reference)) is None:
            return None
        first_time, last_time = (parse_logical_time(prefix, name) for name in (first, last))
        is_outside = (first_time is not None and estimate < first_time) or (
            last_time is not None and estimate >= last_time
        )
        return None if is_outside else estimate

    def describe_offset(self, path: str, pattern: str) -> InputError:
        return InputError(
            f"only one of {path!r} and {self.reference!r} has a UTC offset, so their order needs a time zone; in "
            f"snapshot_pattern (--snapshot-pattern), which is {pattern!r}, end the time with %{{ZONE}}z, such as "
            "%{America/Los_Angeles}z"
        )


def list_child_names(location: DataLocation, path: str) -> list[str]:
    """Return the sorted names of the directories in `path` of any root. An empty `path` is the root itself."""
    names: set[str] = set()
    errors = []
    roots = list(location.site_roots.values()) or [str(location.root)]
    for root in roots:
        try:
            names.update(list_snapshots(get_snapshot_uri(root, path) if path else root))
        except DataUnavailableError as error:
            errors.append(error)
    if len(errors) == len(roots):
        raise errors[0]
    return sorted(names)


def list_child_paths(location: DataLocation, parent: str, on_unlisted: UnlistedHandler | None = None) -> list[str]:
    """Return the paths of the directories in `parent`. Below the root, a persistent error gives none."""
    try:
        return [f"{parent}/{name}" if parent else name for name in list_child_names(location, parent)]
    except DataUnavailableError as error:
        if not (parent and is_persistent_error(error)):
            raise
        if on_unlisted:
            on_unlisted(parent, str(error))
        return []


def is_persistent_error(error: Exception) -> bool:
    """Return whether a path is absent or denies access, as opposed to a storage outage."""
    return isinstance(error.__cause__, FileNotFoundError | PermissionError)


def iterate_snapshots(
    location: DataLocation,
    pattern: str,
    before: str = "",
    on_unlisted: UnlistedHandler | None = None,
    *,
    is_derived: bool = False,
    needed: NameRange | None = None,
) -> Iterator[tuple[str, int]]:
    """Yield the name and logical time of each snapshot, or of each that is older than the snapshot `before`.

    A parent directory is listed only when the iteration reaches it, if its path states its order.
    If the pattern `is_derived` from one name, raise `InputError` where the listed names contradict it.
    """
    if is_derived:
        needed = NameRange(before, last=before) if before else needed
    prefixes = list_prefix_patterns(pattern)
    for name in _iterate_matches(location, prefixes, [""], before, on_unlisted, is_derived, needed):
        if (logical_time := parse_logical_time(pattern, name)) is not None:
            yield name, logical_time


def iterate_cycle(
    location: DataLocation, pattern: str, unix_time: int, on_unlisted: UnlistedHandler | None = None
) -> Iterator[tuple[str, int]]:
    """Yield the snapshots of the periods of a wrapping `pattern` that precede `unix_time`, until a name recurs."""
    previous_name = format_snapshot_name(pattern, unix_time)
    visited_names = {previous_name}
    remaining_names = set(_iterate_matches(location, list_prefix_patterns(pattern), [""], "", on_unlisted))
    remaining_names -= visited_names
    step = get_unit_seconds(pattern)
    for earlier_time in range(unix_time - step, unix_time - _MAX_CYCLE_SECONDS, -step):
        name = format_snapshot_name(pattern, earlier_time)
        if not remaining_names or (name != previous_name and name in visited_names):
            return
        visited_names.add(previous_name := name)
        if name in remaining_names:
            remaining_names.remove(name)
            yield name, earlier_time


def list_unordered_snapshots(location: DataLocation, pattern: str, snapshot: str) -> list[str]:
    """Return the directories that may be snapshots like `snapshot`, but that `pattern` does not order."""
    if "/" in snapshot:
        names = list(_iterate_matches(location, list_prefix_patterns(mask_numbers(snapshot)), [""], "", None))
    else:
        names = list_child_names(location, "")
    return sort_by_numbers(name for name in names if name != snapshot and parse_logical_time(pattern, name) is None)


def mask_numbers(name: str) -> str:
    """Return the pattern that has a counter for each number of `name`."""
    return _NUMBER.sub("%N", escape_literal(name))


def sort_by_numbers(names: Iterable[str]) -> list[str]:
    """Return the highest numbers first. This is a search order for names without a logical time."""
    return sorted(names, key=lambda name: (list(map(int, _NUMBER.findall(name))), name), reverse=True)


def _check_keyless_field(prefix: str, path: str, pattern: str) -> None:
    """Raise `InputError` if `path` has a number that is no time where `prefix` ends in a time field without a key."""
    if not (match := _KEYLESS_FIELD.search(prefix)) or is_wrapping(prefix):
        return
    counter_pattern = f"{pattern[: match.start(1)]}%N{match[2]}"
    if parse_logical_time(prefix, path) is not None or not matches_pattern(counter_pattern, path):
        return
    # In a placeholder such as `dt=0000-00-00`, the other fields are no time either.
    stem = path[: len(path) - len(match[2])].rstrip(string.digits)
    if parse_logical_time(prefix, f"{stem}01{match[2]}") is not None:
        head, tail = pattern[: match.start(1)], pattern[match.end(1) :]
        raise InputError(
            f"the last number of {path!r} is no field of a time, so that of its siblings may be an id too; set "
            f"snapshot_pattern (--snapshot-pattern) to '{head}ID{tail}' with the id, or to "
            f"'{head}%0{match[1][1]}{tail}' if the others are times"
        )


def _iterate_matches(
    location: DataLocation,
    prefixes: list[str],
    parents: list[str],
    before: str,
    on_unlisted: UnlistedHandler | None,
    is_derived: bool = False,
    needed: NameRange | None = None,
) -> Iterator[str]:
    """`prefixes` has the pattern of each level below `parents`. Directories without an order are listed together."""
    prefix, *deeper_prefixes = prefixes
    limit = parse_logical_time(prefix, before.rsplit("/", len(deeper_prefixes))[0])
    offset_siblings: dict[int | None, str] = {}
    groups: dict[int | None, list[str]] = defaultdict(list)
    for parent in parents:
        for path in list_child_paths(location, parent, on_unlisted):
            if is_derived:
                _check_keyless_field(prefix, path, prefixes[-1])
            if matches_pattern(prefix, path):
                groups[parse_logical_time(prefix, path)].append(path)
            elif needed and (estimate := needed.estimate_time(prefix, path)):
                offset_siblings[estimate] = path
    for logical_time in sorted(groups.keys() | offset_siblings.keys(), key=lambda key: key or 0, reverse=True):
        if limit is not None and logical_time is not None and logical_time >= limit + bool(deeper_prefixes):
            continue
        if needed and logical_time in offset_siblings:
            raise needed.describe_offset(offset_siblings[logical_time], prefixes[-1])
        if deeper_prefixes:
            paths = groups[logical_time]
            yield from _iterate_matches(location, deeper_prefixes, paths, before, on_unlisted, is_derived, needed)
        else:
            yield from groups[logical_time]
