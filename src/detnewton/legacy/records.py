"""The control state of format versions 1 to 4: the store's keys `coordinator/*` and the file `history/schedules`.

The structs have only the fields that the importer reads. A field that an earlier format lacks has a default.
"""

import zlib
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from detnewton.api import FINISHED_STATES, RoundOverview, WorkerStatus
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import decode_value
from detnewton.formats.reports import GateReport, RetrainState
from detnewton.formats.settings import DEFAULT_MODEL, ManifestEntry, TrainingSettings
from detnewton.model import Model
from detnewton.storage.consensus.store import StoreReader
from detnewton.validation.ledger import ValidationResult

T = TypeVar("T")

KEY_PREFIX = "coordinator/"
PAGE_LENGTH = 32
"""The keys in one request to the store. A value has up to 1 MB."""
_LAST_FORMAT_VERSION = 4


class LegacyNameCycle(msgspec.Struct, frozen=True):
    """The schedule that has given a snapshot a name that recurs, and the Unix time that the name stands for."""

    pattern: str
    named_at: float
    interval_seconds: float


class LegacySpec(msgspec.Struct, frozen=True):
    settings: TrainingSettings | None = None
    manifest: list[ManifestEntry] = []
    implied_columns: tuple[str, ...] = ()


class LegacyInput(msgspec.Struct, frozen=True):
    """Stored for each unfinished retrain, and for a model's last and last published one."""

    spec: LegacySpec = LegacySpec()
    initial_model: Model | None = None
    marker: str = ""
    schedule_markers: tuple[str, ...] = ()
    file_count: int = 0
    option_names: tuple[str, ...] | None = None
    allows_older: bool = False
    allows_label_change: bool = False
    is_scheduled: bool | None = None
    """None in format version 1, whose schedule set `allows_older` for each retrain."""
    is_manifest_current: bool = False
    """The request had no manifest. Format version 2 stores the derived one."""


class LegacyRetrain(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    snapshot: str
    settings: TrainingSettings | None
    """None if they exceed 4096 bytes, and in `LegacyModel.last_failure`."""
    model: str = DEFAULT_MODEL
    publish: bool = True
    label: str | None = None
    name_cycle: LegacyNameCycle | None = None
    resolved_id: str | None = None
    """If set, `id` is only an alias of it."""
    submitted_at: float
    finished_at: float | None = None
    attempt: int = 1
    after_version: int = 0
    state: RetrainState = RetrainState.PENDING
    reason: str = ""
    rounds: list[RoundOverview] = []
    version: int | None = None
    is_input_error: bool = False
    gate: GateReport | None = None
    shard_errors: dict[str, str] = {}
    snapshot_key: str = ""
    window_keys: dict[str, str] = {}
    skipped_snapshots: dict[str, str] = {}
    superseding_snapshot: str | None = None
    allows_older: bool | None = None
    allows_label_change: bool | None = None
    is_scheduled: bool | None = None
    """Where these three are None, the values of the `LegacyInput` apply."""
    is_resubmitted: bool = False
    is_withdrawn: bool = False
    is_automatic_follow_up: bool = False
    submitted_revision: int = 0
    request_revision: int = 0
    confirmation_revision: int = 0
    cancelled_revision: int = 0
    late_cancellation_revision: int = 0

    @property
    def is_finished(self) -> bool:
        return self.state in FINISHED_STATES


class LegacySchedule(msgspec.Struct, frozen=True):
    override: dict[str, Any] | None = None
    override_revision: int = 0
    override_digests: tuple[str, ...] = ()
    stated_interval_seconds: float | None = None
    fired_due_times: tuple[float, ...] = ()
    last_snapshot: str | None = None
    last_retrain_id: str | None = None
    preloaded_snapshot: str | None = None
    preload_revision: int = 0


class LegacyModel(msgspec.Struct, frozen=True):
    label: str | None = None
    unpublished_label: str | None = None
    published_version: int | None = None
    newest_snapshot: str = ""
    name_cycle: LegacyNameCycle | None = None
    publication_revision: int = 0
    confirmation_revision: int = 0
    request_revision: int = 0
    decision_revision: int = 0
    expired_cancellation_revision: int = 0
    last_outcome: RetrainState | None = None
    last_retrain_id: str = ""
    last_failure: LegacyRetrain | None = None
    verdicts: dict[str, ValidationResult] = {}
    stated_rates: dict[str, float] = {}
    rate_columns: tuple[str | None, ...] = ()


class _LegacyControl(msgspec.Struct, frozen=True):
    finished_ids: list[str] = []
    runnable_ids: list[str] = []
    waiting_ids: list[str] = []
    schedule: LegacySchedule = LegacySchedule()
    named_schedules: dict[str, LegacySchedule] = {}
    models: dict[str, LegacyModel] = {}
    revision: int = 0
    save_count: int = 0


class _ArchivedFiring(msgspec.Struct, frozen=True):
    due_time: float
    snapshot: str | None


class _ArchivedRates(msgspec.Struct, frozen=True):
    rates: dict[str, float] = {}
    columns: tuple[str | None, ...] = ()


class _ArchivedControl(msgspec.Struct, frozen=True):
    """The content of `history/schedules`. Each mapping is by model name."""

    revision: int = 0
    save_count: int = 0
    overrides: dict[str, dict[str, Any]] = {}
    stated_intervals: dict[str, float] = {}
    firings: dict[str, _ArchivedFiring] = {}
    verdicts: dict[str, dict[str, ValidationResult]] = {}
    failures: dict[str, LegacyRetrain] = {}
    rates: dict[str, _ArchivedRates] = {}
    name_cycles: dict[str, LegacyNameCycle] = {}


class LegacyState(NamedTuple):
    has_store_keys: bool
    """False in a new or a restored cluster."""
    revision: int
    models: dict[str, LegacyModel]
    schedules: dict[str, LegacySchedule]
    retrains: list[LegacyRetrain]
    """The finished ones in the order of their outcomes, then the queue."""
    inputs: dict[str, LegacyInput]
    aliases: dict[str, str]
    """The value may be another alias."""
    workers: list[WorkerStatus]


async def read_legacy_state(store: StoreReader, archived_json: bytes | None) -> LegacyState:
    """`archived_json` is all that a backup has. It is ahead of a store only after a forced recovery."""
    values: dict[str, bytes] = {}
    while entries := await store.get_range(KEY_PREFIX, after=max(values, default=None), limit=PAGE_LENGTH):
        values |= {entry.key: entry.value for entry in entries}
    stored_control = _decode_values(values, "control", _LegacyControl).get("")
    control = stored_control or _LegacyControl()
    revision, models = control.revision, control.models
    schedules = {DEFAULT_MODEL: control.schedule, **control.named_schedules}
    archived = msgspec.json.decode(archived_json or b"{}", type=_ArchivedControl)
    if stored_control is None or archived.save_count > control.save_count:
        revision = max(revision, archived.revision)
        models, schedules = _merge_models(models, archived), _merge_schedules(schedules, archived)

    stored = _decode_values(values, "retrains/", LegacyRetrain)
    records = {key: stored[key] for key in control.finished_ids + control.runnable_ids + control.waiting_ids}
    for failure in filter(None, (model.last_failure for model in models.values())):
        if (record := records.get(failure.id)) is None:
            records[failure.id] = failure
        elif not record.is_finished and record.submitted_at == failure.submitted_at:
            records[failure.id] = replace(failure, settings=record.settings)
    alias_lists = _decode_values(values, "aliases/", list[tuple[str, str]]).values()
    aliases = {alias: target for pairs in alias_lists for alias, target in pairs if alias not in records}
    return LegacyState(
        has_store_keys=stored_control is not None,
        revision=max([revision, *(record.cancelled_revision for record in records.values())]),
        models=models,
        schedules={name: schedule for name, schedule in schedules.items() if schedule != LegacySchedule()},
        retrains=sorted((r for r in records.values() if not r.resolved_id), key=lambda r: not r.is_finished),
        inputs=_decode_values(values, "inputs/", LegacyInput),
        aliases=aliases | {key: record.resolved_id for key, record in records.items() if record.resolved_id},
        workers=_decode_values(values, "workers", list[WorkerStatus]).get("", []),
    )


def _decode_values(values: dict[str, bytes], prefix: str, expected_type: type[T]) -> dict[str, T]:
    """Return the values whose keys start with `KEY_PREFIX + prefix`, by the remainder of the key."""
    decoded = {}
    for key, data in values.items():
        if key.startswith(KEY_PREFIX + prefix):
            if not 1 <= data[0] <= _LAST_FORMAT_VERSION:
                raise DetnewtonError(f"key {key!r} has format version {data[0]}; expected 1 to {_LAST_FORMAT_VERSION}")
            decoded[key.removeprefix(KEY_PREFIX + prefix)] = decode_value(zlib.decompress(data[1:]), expected_type)
    return decoded


def _merge_models(models: dict[str, LegacyModel], archived: _ArchivedControl) -> dict[str, LegacyModel]:
    merged = {}
    for name in {*models, *archived.verdicts, *archived.failures, *archived.rates, *archived.name_cycles}:
        model, rates = models.get(name, LegacyModel()), archived.rates.get(name, _ArchivedRates())
        if failure := archived.failures.get(name):
            model = replace(model, last_failure=failure, last_retrain_id=failure.id, last_outcome=failure.state)
        merged[name] = replace(
            model,
            verdicts=archived.verdicts.get(name, {}),
            stated_rates=rates.rates,
            rate_columns=rates.columns,
            name_cycle=archived.name_cycles.get(name),
        )
    return merged


def _merge_schedules(schedules: dict[str, LegacySchedule], archived: _ArchivedControl) -> dict[str, LegacySchedule]:
    merged = {}
    for name in {*schedules, *archived.overrides, *archived.firings}:
        schedule, firing = schedules.get(name, LegacySchedule()), archived.firings.get(name)
        if firing and firing.due_time not in schedule.fired_due_times:
            due_times = *schedule.fired_due_times, firing.due_time
            schedule = replace(schedule, fired_due_times=due_times, last_snapshot=firing.snapshot, last_retrain_id=None)
        merged[name] = replace(
            schedule,
            override=archived.overrides.get(name),
            override_revision=archived.revision,
            stated_interval_seconds=archived.stated_intervals.get(name),
        )
    return merged
