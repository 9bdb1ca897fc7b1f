"""The numerical content of a request, and the layout of a contribution that answers it.

With a base point b, its committed gradient g(b), and the shard's mean gradient g_i, a worker predicts the global
gradient at each candidate w as

    target = g(b) + g_i(w) - g_i(b) + (penalty + reference - own part of the reference) (w - b)

and solves `estimate @ step = target`. The estimate is its penalized Hessian at the first candidate, plus the
reference minus its own part. Without a reference those two terms vanish.

The target's noise grows with w - b. So b, g(b) and g_i(b) are one affine combination over the last few accepted
points, chosen to lie near w. For any combination, the mean of all targets is the gradient at w.
"""

import enum
from typing import Literal

import msgspec
import numpy as np

from detnewton.formats.v1.basis import Basis

STATISTIC_COUNT = 131
"""Per model: row count, loss sum, predicted click sum, then 64-bin margin histograms of non-clicks and of clicks."""
RETAINED_SHARE = 0.5
"""The share of its own part of the reference that a worker compares its Hessian with, to bound the curvature."""


class RoundKind(enum.StrEnum):
    DETERMINANTAL = "determinantal"
    POOLED = "pooled"
    GRADIENT = "gradient"
    """Quasi-Newton baselines: workers send no step."""


class Reference(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """The sum of the Hessians of one pooled round, each multiplied by its shard's sample weight sum."""

    format_version: Literal[1]
    pooling_id: str
    """The request digest of that round. Workers store their own part under it."""
    shards: list[str]
    weight_sum: float
    hessian_sum: np.ndarray
    damping: float


class PendingPoint(msgspec.Struct, frozen=True, eq=False):
    """An earlier point that `missing_shards` must evaluate now, to complete its gradient sum."""

    coordinates: np.ndarray
    missing_shards: list[str]
    mean_gradient: np.ndarray | None
    """Set if the point's gradient is only the mean over the shards so far, and there is no reference to solve with.
    A late shard then also solves for its own deviation from that mean."""


class RoundTask(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    kind: RoundKind
    basis: Basis
    l2: float
    column_ranges: np.ndarray
    candidates: list[np.ndarray]
    """The step-size ladder. The Hessian and the validation statistics belong to the first point."""
    base_points: list[np.ndarray]
    """The last few accepted points, oldest first."""
    base_weights: np.ndarray
    base_gradient: np.ndarray | None
    """Without base points, a prediction that serves as the target. If None, the shard's own gradient does."""
    pending: list[PendingPoint]
    reference_scale: float
    """A shard's own part of the mean reference is its pooled Hessian sum times this, over its sample weight sum."""
    use_float64: bool
    hessian_row_count: int | None
    """Shards with more rows subsample the Hessian."""
    scored_points: list[np.ndarray]
    """The first candidate and the model in service, or nothing if the release gate is off."""
    score_center: float

    def get_pending_indices(self, shard: str) -> list[int]:
        return [index for index, point in enumerate(self.pending) if shard in point.missing_shards]


class Scalar(enum.IntEnum):
    """The leading entries of `Contribution.scalars`."""

    WEIGHT_SUM = 0
    SAMPLING_RATE = 1
    """The worker's Hessian times this is a lower bound on its true one. Reused curvatures lower it too."""
    LOG_DETERMINANT = 2
    SMALLEST_EIGENVALUE = 3
    """With a reference: of the Hessian less RETAINED_SHARE times its own part, relative to the reference."""
    HAS_OWN_PART = 4
    """1 if the worker holds its part of the reference; 0 if it used the reference alone."""
    LEVERAGE = 5
    """The largest share of the reference's curvature, over all directions, that its own part holds."""
    EIGENVALUE_BOUND = 6
    """Without a reference: a lower bound on the smallest eigenvalue of the penalized Hessian, unscaled."""
    MARGIN_SENSITIVITY = 7
    """Without a reference: the largest of `CholeskySolver.compute_sensitivities` of the penalized Hessian."""
    TOLERANCE = 8
    """Without a reference: the smallest of `CholeskySolver.compute_tolerances`."""


class CandidateScalar(enum.IntEnum):
    """These follow for each candidate, and after them one loss sum for each pending point that the shard owes."""

    LOSS_SUM = 0
    REMAINDER_SUM = 1
    """The loss sum's change from the last base point, less its linear term."""
    DECREMENT = 2
    """target @ step"""


def compute_expected_layout(task: RoundTask, shard: str) -> tuple[tuple[int, int], ...]:
    """Return (length, bytes per value) for each array of a contribution.

    `gradients` holds the weighted gradient sum at each candidate, then at each pending point that the shard owes.
    `steps` holds each candidate's target, and then, in a determinantal round, each candidate's step, and
    the solution for the shard's deviation if it owes a pending point that has a `mean_gradient`.
    """
    candidate_count, owed = len(task.candidates), [task.pending[index] for index in task.get_pending_indices(shard)]
    step_count = candidate_count + sum(point.mean_gradient is not None for point in owed)
    return (
        (len(Scalar) + len(CandidateScalar) * candidate_count + len(owed), 8),
        ((candidate_count + len(owed)) * task.basis.dimension, 8),
        ((candidate_count + step_count * (task.kind is RoundKind.DETERMINANTAL)) * task.basis.dimension, 4),
        (len(task.scored_points) * STATISTIC_COUNT, 4),
    )


class RoundTag(msgspec.Struct, frozen=True, array_like=True):
    retrain_id: str
    round_number: int
    epoch: int
    request_digest: str


def count_hessian_values(dimension: int) -> int:
    """Return the length of a packed upper triangle."""
    return dimension * (dimension + 1) // 2


class RoundRequest(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    tag: RoundTag
    is_pooled: bool
    dimension: int
    reference_digest: str | None
    task: bytes
    """An encoded `RoundTask`."""


class Contribution(msgspec.Struct, frozen=True, eq=False, array_like=True):
    shard: str
    worker: str
    scalars: np.ndarray
    gradients: np.ndarray
    steps: np.ndarray
    scores: np.ndarray


class Submission(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """One contribution from a worker, or a batch from a relay."""

    tag: RoundTag
    contributions: list[Contribution]
    hessian: np.ndarray | None = None
    """The packed upper triangle of the sum over the contributions' shards."""
