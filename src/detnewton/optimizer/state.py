"""The optimizer's committed state. With one round's contributions, it determines the next version."""

import msgspec
import numpy as np

from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.accuracy.scoring_error import ScoringQuery
from detnewton.optimizer.statistics.snapshot_sums import AddedOffset, SnapshotQuery
from detnewton.optimizer.task import Frame, RowSource


class GradientRounding(msgspec.Struct, frozen=True, eq=False):
    """What the rounding of cells and sums can add to a gradient, relative to a reference."""

    decrement: float = 0.0
    """The squared norm of the error in the inverse of the reference, outside `null_directions`."""
    null_directions: list[np.ndarray] = []
    """Steps that change no margin, because they combine integer columns to 0. The loss has no slope along them."""
    null_errors: list[np.ndarray] = []
    """For each of those, the largest error of a gradient. Its slope is 1 along that direction, and 0 along the rest."""


class Certificate(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """What this snapshot's rows prove about the curvature at `point`, relative to the reference in `frame`."""

    point: np.ndarray
    frame: Frame
    floor_weight: float
    """The penalized Hessian of the rows that count, summed by sample weight, is at least this times the reference."""
    leverage: float
    """The largest among the rows that count."""
    rounding: GradientRounding = GradientRounding()


class Point(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """An evaluated model. It is complete once no split is missing from its sums."""

    coefficients: np.ndarray
    round_number: int
    sums: dict[str, np.ndarray]
    """The `Term` values of each group."""
    missing_splits: list[int]
    change: np.ndarray | None = None
    """The reporters' estimate of the change since the last point: the loss less its linear term, then the gradient."""
    certificate: Certificate | None = None
    scores: dict[str, np.ndarray] = {}
    """Validation statistics by site."""
    is_start: bool = False
    scoring_error: float | msgspec.UnsetType = msgspec.UNSET
    """The share of the objective by which a reader's rounding can change it, once the workers have measured it."""

    @property
    def is_complete(self) -> bool:
        return not self.missing_splits


class SecantPair(msgspec.Struct, frozen=True, eq=False):
    """A step, and the change of each group's mean gradient over it."""

    step: np.ndarray
    changes: dict[str, np.ndarray]


class Plan(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """The next round. Its fields of the same names go into the `RoundTask`."""

    kind: RoundKind
    reason: str
    candidates: list[np.ndarray]
    lengths: list[float] = []
    """The multiple of the last step that each candidate takes from the newest point. Empty if there is no such step."""
    is_hessian_new: bool = False
    is_coarse: bool = False
    hessian_senders: list[str] = []
    targets: dict[str, list[np.ndarray]] = {}
    is_awaited: bool = False
    """The round waits for every included split."""
    scoring_query: ScoringQuery | msgspec.UnsetType = msgspec.UNSET


class SummaryPhase(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Set while summaries may stand in for splits."""

    source: RowSource
    """Of the next round."""
    anchor: np.ndarray
    """Where the files were last read."""
    anchor_round: int = 1
    anchor_gap: float = 1e300
    """The estimate there, if it came from every row."""
    exact_point: Point | None = None
    """The best point whose sums are of every row."""
    frame: Frame | None = None
    """As in `SummaryQuery`."""


class OptimizerState(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    settings: TrainingSettings
    feature_names: list[str]
    current_point: np.ndarray | None
    """The model in service, for the release gate."""
    snapshot_query: SnapshotQuery | msgspec.UnsetType = msgspec.UNSET
    accepted_ranges: np.ndarray | msgspec.UnsetType = msgspec.UNSET
    """See `RoundTask`."""
    added_offset: AddedOffset | msgspec.UnsetType = msgspec.UNSET
    column_ranks: list[int] | msgspec.UnsetType = msgspec.UNSET
    """Each feature's index in the published model, if that has another order."""
    plan: Plan
    is_warm: bool = False
    has_carried_state: bool = False
    """The points or the reference derive from an earlier model, so a failure does not yet end the retrain."""
    discards_reference: bool = False
    """This starting round ignores the reference."""
    known_objective: float | None = None
    """The exact objective of a model other than the accepted point: the zero model, or an abandoned warm start."""
    round_count: int = 0
    abandoned_round_count: int = 0
    """The rounds of a failed warm start, or on other rows. They do not count towards `max_rounds`."""
    pooled_round_count: int = 0
    reference_digest: str | None = None
    frame: Frame | None = None
    """None until a starting round has been combined."""
    moments: ColumnMoments | None = None
    accepted: Point | None = None
    """The complete point with the lowest objective."""
    points: list[Point] = []
    """The newest complete point, if there is one, then the speculation that follows it. The last is the base."""
    pairs: list[SecantPair] = []
    hessian_point: np.ndarray | None = None
    certificate: Certificate | None = None
    has_pooled: bool = False
    """The reference was pooled in this retrain."""
    newton_point: np.ndarray | None = None
    """Where it was pooled, if no split was absent."""
    movement_rate: float = 0.0
    """The largest change of a margin over the last step, divided by the root of its curvature."""
    has_extrapolated: bool = False
    may_extrapolate: bool = True
    """False after a restart, since extrapolation can saturate an extreme row that should have limited the steps."""
    dependent_column: str | None = None
    """One that the others reproduce to within rounding, on all rows."""
    max_length: float = 1.0
    """The trust region: the multiple of the next step around which the line search looks."""
    gap_estimates: list[float] = []
    """One for each round since the last rejected step."""
    has_deferred_average: bool = False
    """The last step came from the reference, although the workers sent theirs."""
    pooling_reason: str = ""
    """Once it is set, every new Hessian is pooled."""
    rejected_step_count: int = msgspec.field(default=0, name="setback_count")  # The key in stored checkpoints.
    awaits_all: bool = False
    """Speculation has failed, or has ceased to save waits."""
    large_scoring_error_count: int | msgspec.UnsetType = msgspec.UNSET
    """The scoring rounds whose result was over half of the tolerance."""
    has_borderline_scoring_error: bool | msgspec.UnsetType = msgspec.UNSET
    """One of those results, also before a restart, was so near the tolerance that other last bits may meet it."""
    summary_phase: SummaryPhase | msgspec.UnsetType = msgspec.UNSET
