"""Messages between the leader and the workers."""

import enum

import msgspec
import numpy as np

from detnewton.formats.settings import DataSettings


class Assignment(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Load a snapshot, then answer with an `Announcement` or a `ShardFailure`."""

    retrain_id: str
    epoch: int
    snapshot: str
    data_settings: DataSettings


class ShardSummary(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """A loaded shard. Moments are weighted, in raw units, over the training rows; zeros if there are none."""

    fingerprint: str
    feature_names: list[str]
    row_count: int
    weight_sum: float
    """`row_count` and `weight_sum` include held-out rows, as the manifest does."""
    training_row_count: int
    training_weight_sum: float
    click_weight_sum: float
    offset_mean: float
    means: np.ndarray
    variances: np.ndarray
    click_means: np.ndarray
    """Column means over the clicked rows; equal to `means` if there are none."""
    minima: np.ndarray
    maxima: np.ndarray


class Announcement(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    retrain_id: str
    shard: str
    worker: str
    site: str
    summary: ShardSummary


class ShardFailure(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The worker cannot serve this retrain. `message` names the file, the column and the cause."""

    retrain_id: str
    shard: str
    worker: str
    message: str
    is_input_error: bool
    """True for invalid content. False for a cause that may pass (file not there yet, I/O error): it is retried."""


class RoundTag(msgspec.Struct, frozen=True, array_like=True):
    retrain_id: str
    round_number: int
    epoch: int
    request_digest: str


class RoundRequest(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    """The same for every worker. A newer request supersedes an older one."""

    tag: RoundTag
    is_pooled: bool
    """Submissions carry a Hessian."""
    dimension: int
    reference_digest: str | None
    """Content address of the reference blob that the worker needs for this request."""
    task: bytes
    """An encoded `RoundTask`, opaque to the transport."""


class Contribution(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """One shard's answer to one request. Its numerical fields are defined in `protocol.task`."""

    shard: str
    worker: str
    scalars: np.ndarray
    gradients: np.ndarray
    steps: np.ndarray
    scores: np.ndarray


class Submission(msgspec.Struct, frozen=True, kw_only=True, eq=False, tag=True):
    """One contribution from a worker, or a batch from a relay.

    Without `hessian`, each contribution is accepted or rejected by itself. With it, the submission is atomic:
    if one contribution is rejected, the others are rejected as OVERLAPPING_SUM and may be summed and sent again.
    """

    tag: RoundTag
    contributions: list[Contribution]
    hessian: np.ndarray | None = None
    """Packed upper triangle, `dimension * (dimension + 1) / 2` values: the plain sum over the contributions' shards.
    A worker sends float32 or float64; a relay adds in float64."""


class RejectionReason(enum.StrEnum):
    WRONG_RETRAIN = "wrong_retrain"
    WRONG_ROUND = "wrong_round"
    WRONG_EPOCH = "wrong_epoch"
    WRONG_REQUEST = "wrong_request"
    ROUND_CLOSED = "round_closed"
    DUPLICATE_SHARD = "duplicate_shard"
    DUPLICATE_WORKER = "duplicate_worker"
    OVERLAPPING_SUM = "overlapping_sum"
    UNKNOWN_SHARD = "unknown_shard"
    EXCLUDED_SHARD = "excluded_shard"
    NOT_ANNOUNCED = "not_announced"
    MALFORMED = "malformed"
    NON_FINITE = "non_finite"
    UNAUTHORIZED = "unauthorized"
    OVERSIZED = "oversized"
    NOT_LEADER = "not_leader"


class Rejection(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    reason: RejectionReason
    shard: str
    worker: str
    tag: RoundTag | None = None
    detail: str = ""


def count_hessian_values(dimension: int) -> int:
    """Return the length of a packed upper triangle."""
    return dimension * (dimension + 1) // 2


def get_arrays(contribution: Contribution) -> tuple[np.ndarray, ...]:
    return contribution.scalars, contribution.gradients, contribution.steps, contribution.scores


def reject_contribution(contribution: Contribution, tag: RoundTag, reason: RejectionReason) -> Rejection:
    return Rejection(reason=reason, shard=contribution.shard, worker=contribution.worker, tag=tag)
