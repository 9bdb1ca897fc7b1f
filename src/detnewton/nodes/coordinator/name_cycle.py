"""The order of snapshot names that wrap around, such as those of the pattern `hour-%H`."""

import math
import time
from functools import lru_cache
from typing import NamedTuple

import msgspec

_UNIT_SECONDS = 1, 60, 3600, 86400
_MAX_UNIT_COUNT = 366
_OFFSET_SECONDS = sorted(
    {count * unit for unit in _UNIT_SECONDS for count in range(-_MAX_UNIT_COUNT, _MAX_UNIT_COUNT + 1)},
    key=lambda offset: (abs(offset), offset),
)


class SnapshotTimes(NamedTuple):
    """What bounds the time for which a wrapping name stands in one retrain."""

    snapshot: str
    name_time: float
    """The Unix time at which the name was chosen, or 0 if that is unknown."""
    modified_at: float
    """The latest Unix modification time of the files, or 0 if that is unknown."""
    is_listed: bool = True


class NameCycle(msgspec.Struct, frozen=True):
    """The origin of a scheduled snapshot's name."""

    pattern: str
    named_at: float
    """The Unix time to which `pattern` was applied."""
    interval_seconds: float
    lag_seconds: float = 0.0
    """The due time less `named_at`."""

    def find_time(self, snapshot: str, submitted_at: float, is_listed: bool = True) -> float | None:
        """Return the time for which `snapshot` stands in a retrain of `submitted_at`, or None if no time has that name.

        It is the nearest to the time that the schedule names then. If `is_listed`, the files exist, so a time beyond
        the next interval is excluded.
        """
        max_offset = self.lag_seconds + self.interval_seconds if is_listed else math.inf
        cycle = NameCycle(self.pattern, submitted_at - self.lag_seconds, self.interval_seconds)
        offset = _find_offset(cycle, snapshot, max_offset)
        return None if offset is None else cycle.named_at + offset

    def is_ordered(self, first: SnapshotTimes, second: SnapshotTimes) -> bool:
        """Return whether the latest time for which `first` can stand precedes the earliest for `second`.

        Files that were written before their name was chosen may be of a previous cycle.
        """
        if first.snapshot == second.snapshot or not (first.name_time and second.name_time):
            return False
        first_time = self.find_time(first.snapshot, first.name_time, first.is_listed)
        second_time = self.find_time(second.snapshot, min(second.name_time, second.modified_at or math.inf))
        return first_time is not None and second_time is not None and first_time < second_time

    def is_earlier(self, snapshot: str) -> bool:
        """Return whether the nearest time that has the name `snapshot` precedes `named_at`."""
        return (_find_offset(self, snapshot) or 0) < 0

    def is_later(self, snapshot: str, now: float) -> bool:
        """Return whether that time follows `named_at`. A name beyond the next interval is of the previous cycle."""
        return 0 < (_find_offset(self, snapshot) or 0) <= now + self.interval_seconds - self.named_at

    def is_same_cycle(self, unix_time: float) -> bool:
        """Return whether the name of `named_at` stands for the same period at `unix_time`.

        A constant name stands for no period: each due time may find other files under it.
        """
        if "%" not in self.pattern.replace("%%", ""):
            return False
        snapshot = _format_name(self.pattern, self.named_at)
        if (offset := _find_offset(NameCycle(self.pattern, unix_time, self.interval_seconds), snapshot)) is None:
            return False
        # If a cycle lies between the two times, halving their distance reaches another name.
        times = (self.named_at + (unix_time + offset - self.named_at) / 2**index for index in range(32))
        return all(_format_name(self.pattern, item) == snapshot for item in times if abs(item - self.named_at) >= 1)

    def has_name(self, snapshot: str) -> bool:
        return _find_offset(self, snapshot) is not None


def _format_name(pattern: str, unix_time: float) -> str:
    return time.strftime(pattern, time.gmtime(unix_time))


@lru_cache(maxsize=1024)
def _find_offset(cycle: NameCycle, snapshot: str, max_offset: float = math.inf) -> int | None:
    """Return the seconds from `named_at` to the nearest time that has the name, within 366 of the pattern's units."""
    for offset in _OFFSET_SECONDS:
        if offset <= max_offset and _format_name(cycle.pattern, cycle.named_at + offset) == snapshot:
            return offset
    return None
