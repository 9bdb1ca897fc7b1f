"""The table of all models, for `status` and `model list --all`."""

import time

from detnewton.api import ModelStatus, ScheduleStatus, VersionOrigin
from detnewton.cli.output import format_table, format_time

_AGE_UNITS = ((86_400, "days"), (3600, "h"), (60, "min"))


def format_model_table(models: list[ModelStatus]) -> str:
    header = ("model", "priority", "retrain", "version", "snapshot", "age", "next scheduled retrain")
    return format_table(header, [_describe_model(model) for model in models])


def describe_schedule(schedule: ScheduleStatus) -> str:
    return "paused" if schedule.is_paused else format_time(schedule.next_due_at) if schedule.next_due_at else "-"


def describe_omitted_sites(suspended_sites: list[str]) -> str:
    """Return the suffix for the snapshot or the coverage of a model that lacks `suspended_sites`."""
    return f" without {', '.join(suspended_sites)}" if suspended_sites else ""


def _describe_retrains(model: ModelStatus) -> str:
    state = "cancelled" if model.is_retrain_cancelled else model.retrain_state or "-"
    has_earlier_failure = model.unpublished_retrain_id and (
        model.unpublished_retrain_id != model.retrain_id or model.is_retrain_cancelled
    )
    return f"{model.unpublished_retrain_state}, then {state}" if has_earlier_failure else state


def _describe_model(model: ModelStatus) -> tuple[object, ...]:
    version, snapshot, age = "deleted" if model.is_deleted else "-", "-", "-"
    if published := model.published:
        origin = f" ({published.origin}: a copy of version {published.source_version})"
        version, snapshot = (
            f"{published.version}{origin * (published.origin is not VersionOrigin.RETRAIN)}",
            published.snapshot + describe_omitted_sites(published.suspended_sites),
        )
        age = _format_age(time.time() - (published.trained_at or published.committed_at)) + ", stale" * model.is_stale
    return (
        model.name,
        model.priority,
        _describe_retrains(model),
        version,
        snapshot,
        age,
        describe_schedule(model.schedule),
    )


def _format_age(seconds: float) -> str:
    unit_seconds, unit = next((item for item in _AGE_UNITS if seconds >= 2 * item[0]), (1, "s"))
    return f"{max(0.0, seconds) / unit_seconds:.0f} {unit}"
