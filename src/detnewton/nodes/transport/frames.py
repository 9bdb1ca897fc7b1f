"""The messages of a connection, beyond those of `training.retrain.messages`, and their size limits.

Downstream is from a hub (on a replica or a relay) to its client (a relay or a worker); upstream is the reverse.
"""

from typing import Annotated

import msgspec

from detnewton.formats.codec import decode_value
from detnewton.formats.settings import MAX_FEATURE_COUNT, DataSettings
from detnewton.nodes.transport.transfers import PayloadOffer
from detnewton.optimizer.task import RoundTask, count_hessian_values
from detnewton.training.retrain.messages import (
    Acknowledgement,
    AnnouncedPart,
    Assignment,
    ListingRequest,
    PartKey,
    Rejection,
    RoundRequest,
    RoundTag,
    TransferStatus,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import Allocation

AGE_PARAMETER = "age_ms"
"""`WorkerJoined.age_seconds`, in whole milliseconds."""
LAST_RESORT_PARAMETER = "last_resort"
"""In the handshake's query: the worker has no other path, so a relay accepts it even without a link to the leader."""
LAST_RESORT_DELAY_SECONDS = 2.0
WORKER_COUNT_HEADER = "Detnewton-Worker-Count"
"""In the handshake's response: the number of workers at the hub, by which clients spread their standby handshakes."""
CONNECTION_ID_HEADER = "Detnewton-Connection-Id"
"""In the handshake's response of a control connection."""
CONTROL_PARAMETER, GENERATION_PARAMETER = "control", "generation"
"""In the handshake's query of a data connection: the id of its control connection, and `Transfers.generation`."""

# An inventory, an allocation or a progress report of 250,000 splits, at 250 bytes each, fits in this size.
_BASE_MESSAGE_BYTES = 64 << 20
MAX_ID_SUM_BYTES = 8 << 30
"""Added to the upstream limit once a hub has sent the request of an id model. Round 0 has no bound on the keys."""
_CONTRIBUTION_BASE_BYTES = 256 << 10
_MAX_CONTRIBUTION_VECTOR_COUNT = 256
_MAX_REFERENCE_TRIANGLE_COUNT = 64
"""A reference blob has one triangle for each site. With fewer features, more sites fit."""
MAX_DOWNSTREAM_BYTES = _BASE_MESSAGE_BYTES + 8 * _MAX_REFERENCE_TRIANGLE_COUNT * count_hessian_values(
    MAX_FEATURE_COUNT + 1
)


class Preload(msgspec.Struct, frozen=True, tag=True):
    """Load this window, newest snapshot first, if no assignment is active."""

    snapshots: list[str]
    data_settings: DataSettings


class AssignmentCleared(msgspec.Struct, frozen=True, tag=True):
    """The hub has no assignment and no request, except in `remaining_slots`."""

    remaining_slots: list[str] = []


class RequestCleared(msgspec.Struct, frozen=True, tag=True):
    """The round is closed; the assignment stays."""

    slot: str = ""


class ReferenceOffered(msgspec.Struct, frozen=True, tag=True):
    """A reference that a client pulls, if it lacks it, before a request needs it."""

    offer: PayloadOffer


class AnswerOffered(msgspec.Struct, frozen=True, tag=True):
    """Stands in for a long `Submission`, which is the payload. Later messages do not wait for that."""

    tag: RoundTag
    parts: Annotated[list[AnnouncedPart], msgspec.Meta(min_length=1)]
    is_atomic: bool
    offer: PayloadOffer
    is_repeat: bool
    """It has been offered before, on this path or another."""


class PullProposed(msgspec.Struct, frozen=True, tag=True):
    """A relay asks whether to pull a part whose offer a worker has repeated."""

    tag: RoundTag
    key: PartKey


class PullGranted(msgspec.Struct, frozen=True, tag=True):
    """The leader lacks the part of a `PullProposed`, and no other path is delivering it."""

    tag: RoundTag
    key: PartKey


class DownloadAdvancing(msgspec.Struct, frozen=True, tag=True):
    """From a client, repeatedly while it pulls a long message or what a request needs."""

    is_blocking: bool
    """Until the pull ends, the client's workers cannot work on the request or report on it."""


class Subscribe(msgspec.Struct, frozen=True, tag=True):
    """Asks for the hub's state and its changes on a standby connection, which otherwise carries only replies."""


class Unsubscribe(msgspec.Struct, frozen=True, tag=True):
    """Returns the connection to standby."""


class EpochStarted(msgspec.Struct, frozen=True, tag=True):
    """Sent once for each term on every connection, so that a client knows which standby path reaches the leader."""

    epoch: int


class ReplicaUrls(msgspec.Struct, frozen=True, tag=True):
    """Sent on every connection once the set of replicas has changed. A relay passes it on."""

    generation: int
    urls: list[str]


class PathStalled(msgspec.Struct, frozen=True, tag=True):
    """Downstream, on a standby path: the path in use has stalled. Upstream: a relay asks the leader to send that."""

    worker: str
    """Empty if it is addressed to a relay."""


class UpstreamStalled(msgspec.Struct, frozen=True, tag=True):
    """From a relay to its workers: all of its connections to the leader have stalled."""


class PathSlow(msgspec.Struct, frozen=True, tag=True):
    """A transfer to or from the client is far slower than the others of its site. A relay passes it on."""


class PathProbe(msgspec.Struct, frozen=True, tag=True):
    """The leader echoes it over the same path. The echo proves that the path has delivered all earlier state."""

    worker: str


class WorkerJoined(msgspec.Struct, frozen=True, tag=True):
    """What a worker presents when it connects. A relay passes it upstream."""

    token: str
    worker: str
    site: str
    process_id: str
    """Unique to the process. It begins with the process's wall-clock start time."""
    age_seconds: float
    """Since the process started, by monotonic clocks, when the message was sent."""
    is_standby: bool = False
    """The worker is not subscribed at this relay. The relay repeats the message when that changes."""


class WorkerLeft(msgspec.Struct, frozen=True, tag=True):
    worker: str


class WorkerLiveness(msgspec.Struct, frozen=True, tag=True):
    """A relay reports that a worker has missed its heartbeat, or has sent bytes after a silence."""

    worker: str
    is_silent: bool
    is_blocked: bool = False
    """The worker waits for a transfer that advances. The relay repeats the message for that time."""


class WorkerReplaced(msgspec.Struct, frozen=True, tag=True):
    """A process that started later is connected under the same name, so the hub refuses the process `process_id`."""

    worker: str
    process_id: str


PathMessage = PathStalled | PathProbe
UpstreamMessage = (
    WorkerMessage
    | AnswerOffered
    | PullProposed
    | TransferStatus
    | DownloadAdvancing
    | WorkerJoined
    | WorkerLeft
    | WorkerLiveness
    | Subscribe
    | Unsubscribe
    | PathMessage
)
DownstreamMessage = (
    Assignment
    | AssignmentCleared
    | Allocation
    | RoundRequest
    | RequestCleared
    | ReferenceOffered
    | PullGranted
    | Preload
    | Rejection
    | Acknowledgement
    | ListingRequest
    | WorkerReplaced
    | EpochStarted
    | UpstreamStalled
    | PathSlow
    | ReplicaUrls
    | PathMessage
)


def needs_reference(request: RoundRequest) -> bool:
    """Return whether the blob must precede `request`. The starting round does not use it, so there it follows."""
    if request.reference_digest is None:
        return False
    task = decode_value(request.task, RoundTask)
    return task.base is not None or bool(task.summary_query and task.summary_query.frame)


def compute_contribution_limit(dimension: int) -> int:
    """Return the size in bytes of the largest contribution, without its Hessian."""
    return _CONTRIBUTION_BASE_BYTES + 8 * _MAX_CONTRIBUTION_VECTOR_COUNT * dimension


def compute_upstream_limit(dimension: int, worker_count: int) -> int:
    """Return the size in bytes of the largest message from a connection that speaks for `worker_count` workers."""
    return (
        _BASE_MESSAGE_BYTES + 8 * count_hessian_values(dimension) + worker_count * compute_contribution_limit(dimension)
    )
