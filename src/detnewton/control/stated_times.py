"""Whether the files under a name that recurs, such as `latest` or `hour-%H`, are those of a retrain's logical time.

Only the `time` of the producer's `_manifest.json` decides that. Nothing is inferred from the files themselves.
"""

import enum
from typing import NamedTuple

from detnewton.control.draft import StateDraft
from detnewton.control.order import normalize_time, parse_snapshot
from detnewton.control.state import ClusterState, FileSet, Origin, Retrain, SnapshotRecord
from detnewton.formats.snapshot_pattern import is_wrapping

RECURRING_NAME_REMEDY = (
    "write dated directories or a table with dated partitions, or state each snapshot's time in the _manifest.json "
    "under snapshots.root (`detnewton manifest --write --time`)"
)


class StatedTime(enum.Enum):
    """The manifest's time, relative to that of a retrain."""

    ABSENT = enum.auto()
    EARLIER = enum.auto()
    LATER = enum.auto()


class TimeMismatch(NamedTuple):
    stated_time: StatedTime
    description: str


def find_time_mismatch(state: ClusterState, retrain: Retrain, files: FileSet) -> TimeMismatch | None:
    """Return why `files` may be of another logical time than that of `retrain`, or None if it may train on them."""
    request = retrain.request
    name, time = request.snapshot.name, request.snapshot.time
    if time is None or parse_snapshot(request.pattern, name).time == time:
        return None
    if files.stated_time is None:
        if purpose := _describe_need_for_time(state, retrain):
            cause = f"no manifest states the time of snapshot {name!r}, which {purpose} needs"
            return TimeMismatch(StatedTime.ABSENT, f"{cause}; {RECURRING_NAME_REMEDY}")
        return None
    stated_value = normalize_time(request.pattern, name, files.stated_time)
    if stated_value == time.value:
        return None
    return TimeMismatch(
        StatedTime.EARLIER if stated_value < time.value else StatedTime.LATER,
        f"the manifest of snapshot {name!r} states the time {files.stated_time}, but the retrain's is {time.value}",
    )


def _describe_need_for_time(state: ClusterState, retrain: Retrain) -> str | None:
    """Return the use of a recurring name for which `retrain` needs a stated time, if there is one."""
    request = retrain.request
    if retrain.attempt.origin is Origin.SCHEDULE:
        return "a schedule of names that recur"
    if request.settings.window > 1 and request.pattern and is_wrapping(request.pattern):
        return "a window of names that recur"
    if not request.publish or (retrain.allows_older and retrain.attempt.origin is Origin.REQUEST):
        return None
    record = state.get_model(request.model).snapshots.get(request.snapshot.name, SnapshotRecord())
    is_new_time = bool(record.previous_key) and not record.key
    if is_new_time or record.time not in (None, request.snapshot.time):
        return "a second logical time under that name (without --allow-older)"
    return "a name whose last manifest had a time (without --allow-older)" if record.has_stated_time else None


def pause_recurring_schedules(draft: StateDraft) -> None:
    """Pause the stored schedules of names that recur, once. No manifest could state a time when they were stored."""
    if draft.state.has_checked_schedules:
        return
    draft.update_cluster(has_checked_schedules=True)
    for name, model in draft.state.models.items():
        settings = model.schedule.override or draft.config.get_schedule(name)
        if settings.enabled and settings.snapshot_pattern and is_wrapping(settings.snapshot_pattern):
            cause = f"the names of snapshot_pattern {settings.snapshot_pattern!r} recur; {RECURRING_NAME_REMEDY}"
            draft.update_schedule(name, is_paused=True, pause_cause=cause, pause_revision=draft.advance_revision())
