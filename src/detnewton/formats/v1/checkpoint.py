"""The optimizer's committed state. With a round's contributions, it determines the next version."""

import math
from typing import Literal

import msgspec
import numpy as np

from detnewton.formats.v1.basis import Basis
from detnewton.formats.v1.messages import RoundKind
from detnewton.formats.v1.settings import ShardInfo, TrainingSettings


class LocalBound(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """What the workers' own Hessians prove about the Hessian H at one point."""

    covered_gradient: np.ndarray
    decrement: float
    """An upper bound on `covered_gradient @ inverse(H) @ covered_gradient`."""
    smallest_eigenvalue: float
    margin_sensitivity: float


class Point(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """An evaluated model. It is an anchor once no shard is missing from its sums."""

    coordinates: np.ndarray
    loss: float
    gradient: np.ndarray
    """`loss` and `gradient` include the penalty. They are exact at an anchor, and estimates otherwise."""
    loss_sum: float
    gradient_sum: np.ndarray
    weight_sum: float
    missing_shards: list[str]
    is_mean: bool = False
    """The estimate is the mean over the shards so far, because there was no earlier point to predict from."""
    local_bound: LocalBound | None = None
    curvature_floor: float = 0.0
    """The Hessian here is at least this multiple of the checkpoint's reference."""
    is_pooling_point: bool = False
    """The checkpoint's reference is the Hessian at this point."""
    scores: dict[str, np.ndarray] = {}
    """Validation statistics by site."""

    @property
    def is_anchor(self) -> bool:
        return not self.missing_shards


class Plan(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """The next round."""

    kind: RoundKind
    reason: str
    candidates: list[np.ndarray]
    base_weights: list[float] = []
    """The affine combination of the last points of the history that the workers predict the gradient from."""
    is_awaited: bool = False
    """The round waits for every declared shard, up to the straggler timeout."""


class StragglerState(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    miss_counts: dict[str, int] = {}
    """Consecutive rounds missed, not counting awaited rounds."""
    abandoned_shards: list[str] = []
    """Slow shards that this retrain no longer waits for."""
    awaited_shards: list[str] = []
    """The slow shards at the first awaited round."""
    loss_without_awaited: float | None = None
    """The loss on all declared shards at the optimum of all but `awaited_shards`."""
    negligible_shards: list[str] = []
    """Slow shards whose effect on an earlier retrain was below the sampling noise."""
    evidence_age: int = 0
    """Retrains since `negligible_shards` was measured."""


class GateBaseline(msgspec.Struct, frozen=True, kw_only=True):
    """What the release gate remembers of the last published retrain."""

    click_rate: float
    site_click_rates: dict[str, float]
    normalized_entropy: float | None
    before_override: "GateBaseline | None" = None
    """Set if the gate rejected this retrain. Should an operator publish it, the next hour may resemble either."""


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    format_version: Literal[1]
    retrain_id: str
    snapshot: str
    settings: TrainingSettings
    feature_names: list[str]
    """In file order. Every array is ordered by sorted feature name."""
    basis: Basis
    column_ranges: np.ndarray
    """Each column's largest distance from its centre, in the basis."""
    click_rate: float
    click_moment: np.ndarray
    """The mean of label times row, in the basis."""
    cold_start: np.ndarray
    warm_start: np.ndarray | None
    current_point: np.ndarray | None
    """The model in service, for the release gate."""
    shards: list[ShardInfo]
    excluded_shards: list[str] = []
    round_count: int = 0
    pooled_round_count: int = 0
    plan: Plan
    """After convergence, its only candidate is the result."""
    history: list[Point] = []
    """Accepted points, oldest first. The last is the base of the next round."""
    predicted_gradient: np.ndarray | None = None
    """The workers' target while there is no base."""
    gap_estimates: list[float] = []
    """One per round since the objective or the reference last changed."""
    gap_bound: float | None = None
    """Set when convergence is verified."""
    reference_digest: str | None = None
    leverages: dict[str, float] = {}
    use_float64: bool = False
    stragglers: StragglerState = StragglerState()
    gate_baseline: GateBaseline | None = None

    def get_declared_shards(self) -> list[ShardInfo]:
        excluded = set(self.excluded_shards)
        return [info for info in self.shards if info.shard not in excluded]

    def compute_declared_weight(self) -> float:
        return math.fsum(info.training_weight_sum for info in self.get_declared_shards())

    def compute_penalty(self) -> np.ndarray:
        return self.basis.compute_penalty(self.settings.l2)
