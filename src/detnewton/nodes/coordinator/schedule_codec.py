"""Converts between the schedules in the stored control state and the archive's copy of them."""

import msgspec

from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    ControlState,
    ModelRecord,
    RetrainRecord,
    decode_stored,
    encode_stored,
)
from detnewton.storage.archive.schedules import Firing, ScheduleCopy, StatedRates

RESTORED_VERSION = -1
"""The `published_version` of a model's record that a restore has created, until a leader has reconciled it."""


class ControlScheduleCodec:
    key = CONTROL_KEY

    def extract_schedules(self, value: bytes | None) -> ScheduleCopy:
        control = _decode_control(value)
        states = {DEFAULT_MODEL: control.schedule, **control.named_schedules}
        failures = {
            name: model.last_failure
            for name, model in control.models.items()
            if model.last_failure and model.last_outcome in (RetrainState.REJECTED, RetrainState.FAILED)
            if not _is_cancellation_revoked(control, model.last_failure)
        }
        return ScheduleCopy(
            revision=max(state.override_revision for state in states.values()),
            overrides={name: msgspec.to_builtins(state.override) for name, state in states.items() if state.override},
            firings={name: firing for name in states if (firing := _extract_firing(control, name))},
            verdicts={name: model.verdicts for name, model in control.models.items() if model.verdicts},
            failures=msgspec.to_builtins(failures),
            last_failure_time=max((failure.finished_at or 0.0 for failure in failures.values()), default=0.0),
            stated_intervals={
                name: state.stated_interval_seconds for name, state in states.items() if state.stated_interval_seconds
            },
            name_cycles={
                name: msgspec.to_builtins(model.name_cycle)
                for name, model in control.models.items()
                if model.name_cycle
            },
            rates={
                name: StatedRates(model.stated_rates, model.rate_columns)
                for name, model in control.models.items()
                if model.stated_rates
            },
            save_count=control.save_count,
        )

    def insert_schedules(self, value: bytes | None, schedules: ScheduleCopy) -> bytes:
        control = _decode_control(value)
        control.revision = max(control.revision, schedules.revision)
        is_later = schedules.save_count > control.save_count
        control.save_count = max(control.save_count, schedules.save_count)
        for name in {DEFAULT_MODEL, *control.named_schedules, *schedules.overrides}:
            state = control.ensure_schedule(name)
            state.override = msgspec.convert(schedules.overrides.get(name), ScheduleSettings | None)
            state.override_revision = schedules.revision
            state.stated_interval_seconds = schedules.stated_intervals.get(name)
        for name, firing in schedules.firings.items():
            state = control.ensure_schedule(name)
            if all(due_time < firing.due_time for due_time in state.fired_due_times):
                state.fired_due_times = [*state.fired_due_times, firing.due_time]
                state.last_snapshot, state.last_retrain_id, state.resolved_retrain_id = firing.snapshot, None, None
        names = {*schedules.verdicts, *schedules.failures, *schedules.rates, *schedules.name_cycles}
        for name in sorted(names.union(control.models) if is_later else names):
            failure = msgspec.convert(schedules.failures.get(name), RetrainRecord | None)
            stated = schedules.rates.get(name, StatedRates())
            archived = ModelRecord(
                published_version=RESTORED_VERSION,
                verdicts=schedules.verdicts.get(name, {}),
                last_outcome=failure.state if failure else None,
                last_failure=failure,
                stated_rates=stated.rates,
                rate_columns=stated.columns,
                name_cycle=msgspec.convert(schedules.name_cycles.get(name), NameCycle | None),
            )
            if name not in control.models:
                control.models[name] = archived
            elif is_later or failure is not None:  # The next leader compares a failure with the stored records.
                control.archived_models[name] = archived
        return encode_stored(control)


def is_model_reconciled(control: ControlState, model_name: str) -> bool:
    return model_name in control.models and control.models[model_name].published_version != RESTORED_VERSION


def _is_cancellation_revoked(control: ControlState, failure: RetrainRecord) -> bool:
    """Return whether `failure` is a cancellation whose request is queued again, which a recovery must not apply."""
    queued_ids = control.runnable_ids + control.waiting_ids
    return bool(failure.cancelled_revision) and (failure.id in queued_ids or failure.request_id in queued_ids)


def _extract_firing(control: ControlState, model_name: str) -> Firing | None:
    """A backup lacks the queue, so a due time whose retrain may be unfinished must fire again."""
    state, model = control.get_schedule(model_name), control.get_model(model_name)
    if not state.fired_due_times:
        return None
    # `state.last_retrain_id` may be an alias of a queued retrain, or be queued again after a failed attempt.
    queued_ids = control.runnable_ids + control.waiting_ids
    is_finished = state.last_retrain_id in (None, model.last_retrain_id) and state.last_retrain_id not in queued_ids
    if state.resolved_retrain_id is not None:
        is_finished = state.resolved_retrain_id not in queued_ids
    if is_finished or not queued_ids:
        return Firing(state.fired_due_times[-1], state.last_snapshot, model.published_version or 0)
    return None


def _decode_control(value: bytes | None) -> ControlState:
    return ControlState() if value is None else decode_stored(value, ControlState)
