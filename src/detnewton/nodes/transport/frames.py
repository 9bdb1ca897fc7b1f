"""The messages of a connection, beyond those of `training.retrain.messages`, and their size limits.

Downstream is from a hub (on a replica or a relay) to its client (a relay or a worker); upstream is the reverse.
"""

import msgspec

from detnewton.formats.codec import decode_value
from detnewton.formats.settings import MAX_FEATURE_COUNT, DataSettings
from detnewton.optimizer.task import RoundTask, count_hessian_values
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    ListingRequest,
    Rejection,
    RoundRequest,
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


class ReferenceBlob(msgspec.Struct, frozen=True, tag="Reference"):
    """For a client that is not known to hold it. See `needs_reference` for the order."""

    blob: bytes


class VectorBlob(msgspec.Struct, frozen=True, tag=True):
    """One of `RoundRequest.vectors`, in answer to `VectorsMissing`."""

    digest: str
    blob: bytes


class VectorsMissing(msgspec.Struct, frozen=True, tag=True):
    """Sent once for each request, on one path. The hub ignores the digests that no current request names."""

    digests: list[str]


class ReferenceHeld(msgspec.Struct, frozen=True, tag=True):
    """The client has received this blob, from any hub."""

    digest: str


class ReferenceMissing(msgspec.Struct, frozen=True, tag=True):
    """The client has evicted this blob, or lacks it for the current request."""

    digest: str


class Subscribe(msgspec.Struct, frozen=True, tag=True):
    """Asks for the hub's state and its changes on a standby connection, which otherwise carries only replies."""

    reference_digests: list[str]
    """The blobs that the client holds."""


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


class UploadPending(msgspec.Struct, frozen=True, tag=True):
    """From a relay, repeatedly: it has a part of the worker, which waits for a transfer that advances."""


class UpstreamBusy(msgspec.Struct, frozen=True, tag=True):
    """From a relay, repeatedly during a transfer to or from the leader. Workers choose between their relays by it."""

    is_slow: bool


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
    is_standby: bool = False
    """The worker is not subscribed at this relay. The relay repeats the message when that changes."""
    age_seconds: float | None = None
    """Since the process started, by monotonic clocks, when the message was sent. Release 0.5.0 omits it."""


class WorkerLeft(msgspec.Struct, frozen=True, tag=True):
    worker: str


class WorkerLiveness(msgspec.Struct, frozen=True, tag=True):
    """A relay reports that a worker has missed its heartbeat, or has sent bytes after a silence.

    It is repeated while a transfer to or from the worker advances, which holds up the worker's reports.
    """

    worker: str
    is_silent: bool


class WorkerReplaced(msgspec.Struct, frozen=True, tag=True):
    """A process that started later is connected under the same name, so the hub refuses the process `process_id`."""

    worker: str
    process_id: str


PathMessage = PathStalled | PathProbe
UpstreamMessage = (
    WorkerMessage
    | ReferenceHeld
    | ReferenceMissing
    | VectorsMissing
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
    | ReferenceBlob
    | VectorBlob
    | Preload
    | Rejection
    | Acknowledgement
    | ListingRequest
    | WorkerReplaced
    | EpochStarted
    | UpstreamStalled
    | UploadPending
    | UpstreamBusy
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
