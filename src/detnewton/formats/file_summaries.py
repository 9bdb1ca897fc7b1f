"""Summaries of constant size that show whether two listings of a recurring name share a file."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec
import xxhash

from detnewton.formats.codec import encode_value
from detnewton.formats.snapshot_pattern import find_last_period, is_wrapping
from detnewton.formats.splits import FileEntry

MAX_KEY_COUNT = 32
_MAX_LEAD_SECONDS = 12 * 3600
"""Half of a daily cycle. It allows for the storage's clock, and for names in an undeclared time zone."""
_MIN_UNIX_TIME = 946_684_800
"""The year 2000. Archivers and build tools give files an earlier constant in place of a modification time."""


def compute_earliest_write_time(pattern: str, logical_time: int, now: float) -> float:
    """Return the Unix time before which the files of a recurring name's period cannot have been written.

    A constant name has no period. `now` replaces a `logical_time` in the future, as of a replay.
    """
    return min(logical_time, now) - _MAX_LEAD_SECONDS if has_period(pattern) and is_wrapping(pattern) else 0.0


def is_placeholder_time(time_ns: int) -> bool:
    return time_ns / 1e9 < _MIN_UNIX_TIME


def is_written_before(time_ns: int, unix_time: float) -> bool:
    return not is_placeholder_time(time_ns) and time_ns / 1e9 < unix_time


def has_period(pattern: str) -> bool:
    return "%" in pattern.replace("%%", "")


def is_rewritten_in_later_cycle(
    pattern: str, name: str, logical_time: int, recorded_time_ns: int, listed_time_ns: int
) -> bool:
    """Return whether the next period of `name` began between the two newest modification times of its files.

    A replay has all its files after the next period, so those that were recorded first must precede that.
    """

    def is_late(time_ns: int) -> bool:
        return recurs_by(pattern, name, logical_time, time_ns // 10**9)

    is_comparable = has_period(pattern) and not is_placeholder_time(recorded_time_ns)
    is_rewritten = is_comparable and recorded_time_ns < listed_time_ns
    return is_rewritten and is_late(listed_time_ns) and not is_late(recorded_time_ns)


def recurs_by(pattern: str, name: str, logical_time: int, unix_time: int) -> bool:
    """Return whether a period of `name` after that of `logical_time` has begun by `unix_time`."""
    period_start = find_last_period(pattern, name, unix_time)
    return period_start is None or period_start > logical_time


class FileSummary(msgspec.Struct, frozen=True, array_like=True):
    """Of one site's files in the snapshot of `logical_time`."""

    logical_time: int
    oldest_time_ns: int
    newest_time_ns: int
    """The range of their modification times."""
    keys: tuple[int, ...]
    """A hash of each file's identity. Empty if there are more than `MAX_KEY_COUNT`."""
    marker_key: int | None = None
    """A hash of the identity of the marker that declares them complete."""
    is_accepted: bool = True
    """False if only a retrain that waits for another site, or a request that did not publish, has listed them."""
    marker_time_ns: int = 0

    def attach_marker(self, time_ns: int, byte_count: int, version: str) -> "FileSummary":
        marker_key = xxhash.xxh32_intdigest(encode_value((time_ns, byte_count, version)))
        return msgspec.structs.replace(self, marker_key=marker_key, marker_time_ns=time_ns)

    def has_same_marker(self, other: "FileSummary") -> bool:
        return self.marker_key is not None and self.marker_key == other.marker_key

    def has_same_files(self, other: "FileSummary") -> bool:
        times = self.oldest_time_ns, self.newest_time_ns
        return times == (other.oldest_time_ns, other.newest_time_ns) and self.keys == other.keys

    def may_share_file(self, other: "FileSummary") -> bool:
        """False is certain. True can be wrong only if both sets of files were written during the same period."""
        if self.newest_time_ns < other.oldest_time_ns or other.newest_time_ns < self.oldest_time_ns:
            return False
        return not (self.keys and other.keys and set(self.keys).isdisjoint(other.keys))


def summarize_files(logical_time: int, files: Iterable[tuple[FileEntry, int]]) -> dict[str, FileSummary]:
    """Return a summary by `FileEntry.site`. `files` has each entry with its modification time in nanoseconds."""
    identities = defaultdict(list)
    for entry, time_ns in files:
        identities[entry.site].append((time_ns, entry.path, entry.byte_count, entry.version))
    summaries = {}
    for site, items in identities.items():
        keys = (xxhash.xxh32_intdigest(encode_value(item)) for item in items if len(items) <= MAX_KEY_COUNT)
        summaries[site] = FileSummary(logical_time, min(items)[0], max(items)[0], tuple(sorted(keys)))
    return summaries
