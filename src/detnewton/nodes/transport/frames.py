"""The messages of a connection, beyond those of `protocol.messages`, and their size limits.

Downstream is from a hub (on a replica or a relay) to its client (a relay or a worker); upstream is the reverse.
"""

import msgspec

from detnewton.formats.settings import MAX_FEATURE_COUNT, DataSettings
from detnewton.retrain.messages import (
    Announcement,
    Assignment,
    Rejection,
    RoundRequest,
    ShardFailure,
    Submission,
    count_hessian_values,
)

CONNECT_PATH = "/v1/connect"
MAX_SITE_LENGTH = 200

# An announcement of MAX_FEATURE_COUNT columns, with names of 400 bytes on average, fits in this size.
_BASE_MESSAGE_BYTES = 2 << 20
_CONTRIBUTION_BASE_BYTES = 256 << 10
_MAX_CONTRIBUTION_VECTOR_COUNT = 64
# A reference blob is at most a full float64 matrix and a few vectors.
MAX_DOWNSTREAM_BYTES = 8 * (MAX_FEATURE_COUNT + 1) ** 2 + 8 * _BASE_MESSAGE_BYTES


class Preload(msgspec.Struct, frozen=True, tag=True):
    """Load this snapshot if no assignment is active."""

    snapshot: str
    data_settings: DataSettings


class AssignmentCleared(msgspec.Struct, frozen=True, tag=True):
    """The hub has no assignment and no request."""


class RequestCleared(msgspec.Struct, frozen=True, tag=True):
    """The round is closed; the assignment stays."""


class Reference(msgspec.Struct, frozen=True, tag=True):
    """Precedes a request that names a blob which the client is not known to hold."""

    blob: bytes


class ReferenceHeld(msgspec.Struct, frozen=True, tag=True):
    """The client received this blob from another hub."""

    digest: str


class ReferenceMissing(msgspec.Struct, frozen=True, tag=True):
    """The client lacks the blob of the current request."""


class WorkerJoined(msgspec.Struct, frozen=True, tag=True):
    """A relay presents the token of a worker that connected to it."""

    token: str
    site: str


class WorkerLeft(msgspec.Struct, frozen=True, tag=True):
    shard: str
    worker: str


WorkerMessage = Announcement | ShardFailure | Submission
UpstreamMessage = WorkerMessage | ReferenceHeld | ReferenceMissing | WorkerJoined | WorkerLeft
DownstreamMessage = Assignment | AssignmentCleared | RoundRequest | RequestCleared | Reference | Preload | Rejection


def compute_contribution_limit(dimension: int) -> int:
    """Return the size in bytes of the largest contribution, without its Hessian."""
    return _CONTRIBUTION_BASE_BYTES + 8 * _MAX_CONTRIBUTION_VECTOR_COUNT * dimension


def compute_upstream_limit(dimension: int, worker_count: int) -> int:
    """Return the size in bytes of the largest message from a connection that speaks for `worker_count` workers."""
    return (
        _BASE_MESSAGE_BYTES + 8 * count_hessian_values(dimension) + worker_count * compute_contribution_limit(dimension)
    )
