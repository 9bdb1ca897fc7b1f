"""The coordinator's values in the replicated store. Only the leader writes them, under its fence."""

import zlib
from typing import TypeVar

import msgspec

from detnewton.api import FINISHED_STATES, RoundOverview
from detnewton.config.coordinator import ScheduleSettings
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import GateReport, RetrainState
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.model import Model

T = TypeVar("T")

FORMAT_VERSION = 1
KEY_PREFIX = "coordinator/"
CONTROL_KEY = f"{KEY_PREFIX}control"
RECORD_PREFIX = f"{KEY_PREFIX}retrains/"
INPUT_PREFIX = f"{KEY_PREFIX}inputs/"


class RetrainInput(msgspec.Struct, frozen=True, kw_only=True):
    """The large part of a retrain, stored until it finishes. The manifest is empty until the snapshot is found."""

    spec: RetrainSpec
    initial_model: Model | None = None
    marker: str = ""
    """A file that the snapshot must contain before its manifest is built."""
    allows_older: bool = False
    """The retrain may run although a newer snapshot is published or queued."""


class RetrainRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The stored state is PENDING until the retrain finishes; RUNNING and DELAYED are the leader's live view."""

    id: str
    snapshot: str
    settings: TrainingSettings | None
    submitted_at: float
    content_digest: str = ""
    """Equal for retrains of the same files."""
    attempt: int = 1
    after_version: int = 0
    """Rounds at or below this version belong to an earlier attempt."""
    state: RetrainState = RetrainState.PENDING
    reason: str = ""
    finished_at: float | None = None
    round_count: int = 0
    rounds: list[RoundOverview] = []
    version: int | None = None
    is_input_error: bool = False
    gate: GateReport | None = None
    resolved_id: str | None = None
    """Set if this id was issued before the manifest was known: the id of the retrain that it became."""
    superseding_snapshot: str | None = None

    @property
    def is_finished(self) -> bool:
        return self.state in FINISHED_STATES


class ScheduleState(msgspec.Struct, kw_only=True):
    override: ScheduleSettings | None = None
    """Replaces the configured settings."""
    fired_due_times: list[float] = []
    """The most recent due times for which a retrain was submitted, in the order of submission."""
    last_snapshot: str | None = None
    last_retrain_id: str | None = None
    preloaded_snapshot: str | None = None


class ControlState(msgspec.Struct, kw_only=True):
    """Every stored record's id is in exactly one of the three lists, oldest first."""

    runnable_ids: list[str] = []
    """The first is the active retrain."""
    waiting_ids: list[str] = []
    """Retrains whose manifest is not known yet."""
    finished_ids: list[str] = []
    schedule: ScheduleState = msgspec.field(default_factory=ScheduleState)


def encode_stored(value: RetrainInput | RetrainRecord | ControlState) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib.compress(encode_value(value), level=1)


def decode_stored(data: bytes, expected_type: type[T]) -> T:
    if data[0] != FORMAT_VERSION:
        raise DetnewtonError(
            f"the stored {expected_type.__name__} has format version {data[0]}; this release reads {FORMAT_VERSION}"
        )
    return decode_value(zlib.decompress(data[1:]), expected_type)
