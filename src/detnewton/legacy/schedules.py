"""Converts a model's schedule, whose pattern gives the model's earlier snapshots their logical times."""

import logging

import msgspec

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.order import resolve_snapshot
from detnewton.control.schedule import compute_due_time, name_due_snapshot
from detnewton.control.state import ModelRecord, ScheduleState, SnapshotId
from detnewton.formats.snapshot_pattern import is_wrapping
from detnewton.legacy.records import LegacyNameCycle, LegacySchedule

logger = logging.getLogger(__name__)

_LOOKBACK_SECONDS = sorted({count * unit for unit in (1, 60, 3600, 86400) for count in range(1, 367)})


def convert_schedule(schedule: LegacySchedule) -> ScheduleState:
    return ScheduleState(
        override=None if schedule.override is None else _convert_settings(schedule.override),
        override_revision=schedule.override_revision,
        override_digests=schedule.override_digests,
        stated_interval_seconds=schedule.stated_interval_seconds,
        fired_due_times=schedule.fired_due_times,
        last_snapshot=schedule.last_snapshot,
        last_retrain_id=schedule.last_retrain_id,
    )


def _convert_settings(fields: dict[str, object]) -> ScheduleSettings:
    """Return a pause for settings that have become invalid, because only a running cluster can replace them."""
    try:
        return msgspec.convert(fields, ScheduleSettings)
    except msgspec.ValidationError as error:
        logger.warning("the stored schedule %s is imported as paused: %s", fields, error)
        return ScheduleSettings(enabled=False)


def _convert_cycle(cycle: LegacyNameCycle) -> ScheduleSettings:
    fields = {"snapshot_pattern": cycle.pattern, "interval_seconds": cycle.interval_seconds}
    return _convert_settings(fields | {"offset_seconds": cycle.named_at % cycle.interval_seconds})


class SnapshotResolver:
    """Resolves one model's names as a request does, except that a name that recurs gets the time of its schedule."""

    def __init__(self, schedules: list[ScheduleSettings | None], cycle: LegacyNameCycle | None) -> None:
        if cycle is not None:  # A pause may have replaced the only schedule with that pattern.
            schedules = [*schedules, _convert_cycle(cycle)]
        self._schedules = [(item.snapshot_pattern, item) for item in schedules if item and item.snapshot_pattern]

    def resolve_name(self, name: str, used_at: float, cycle: LegacyNameCycle | None = None) -> tuple[SnapshotId, str]:
        """Return the snapshot that `name` stood for at the Unix time `used_at`, and the pattern of its series."""
        if cycle and (snapshot := name_due_snapshot(_convert_cycle(cycle), cycle.named_at)) and snapshot.name == name:
            return snapshot, cycle.pattern
        for pattern, settings in self._schedules:
            for age_seconds in (0, -settings.interval_seconds, *_LOOKBACK_SECONDS) if is_wrapping(pattern) else ():
                snapshot = name_due_snapshot(settings, compute_due_time(settings, used_at - age_seconds))
                if snapshot is not None and snapshot.name == name:
                    return snapshot, pattern
        return resolve_snapshot(ModelRecord(), name, [pattern for pattern, _ in self._schedules])
