"""The order of snapshot names that wrap around, such as those of the pattern `hour-%H`."""

import time
from functools import lru_cache

import msgspec

_UNIT_SECONDS = 1, 60, 3600, 86400
_MAX_UNIT_COUNT = 366
_OFFSET_SECONDS = sorted(
    {count * unit for unit in _UNIT_SECONDS for count in range(-_MAX_UNIT_COUNT, _MAX_UNIT_COUNT + 1)},
    key=lambda offset: (abs(offset), offset),
)


class NameCycle(msgspec.Struct, frozen=True):
    """The origin of a scheduled snapshot's name."""

    pattern: str
    named_at: float
    """The Unix time to which `pattern` was applied."""
    interval_seconds: float

    def is_earlier(self, snapshot: str) -> bool:
        """Return whether the nearest time that has the name `snapshot` precedes `named_at`."""
        return (_find_offset(self, snapshot) or 0) < 0

    def is_later(self, snapshot: str, now: float) -> bool:
        """Return whether that time follows `named_at`. A name beyond the next interval is of the previous cycle."""
        return 0 < (_find_offset(self, snapshot) or 0) <= now + self.interval_seconds - self.named_at

    def is_previous_name(self, snapshot: str, now: float) -> bool:
        """Return whether `is_earlier` holds, and no time from `named_at` to one interval after `now` has the name."""
        earlier_offset, max_offset = _find_offset(self, snapshot) or 0, now + self.interval_seconds - self.named_at
        offsets = (max_offset, *(earlier_offset + period for period in _OFFSET_SECONDS))
        names = (_format_name(self.pattern, self.named_at + offset) for offset in offsets if 0 < offset <= max_offset)
        return earlier_offset < 0 and snapshot not in names

    def get_snapshot(self) -> str:
        return _format_name(self.pattern, self.named_at)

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
def _find_offset(cycle: NameCycle, snapshot: str) -> int | None:
    """Return the seconds from `named_at` to the nearest time that has the name, within 366 of the pattern's units."""
    for offset in _OFFSET_SECONDS:
        if _format_name(cycle.pattern, cycle.named_at + offset) == snapshot:
            return offset
    return None
