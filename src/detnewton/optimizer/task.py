"""The numerical content of a request, and of a contribution that answers it."""

import dataclasses
import enum
import math
from collections.abc import Collection

import msgspec
import numpy as np

from detnewton.formats.reports import RoundKind
from detnewton.numerics.metrics import MarginBins, get_bins
from detnewton.numerics.moments import ColumnMoments
from detnewton.objective.basis import Basis
from detnewton.objective.penalty import Penalty
from detnewton.optimizer.accuracy.scoring_error import ScoringQuery
from detnewton.optimizer.statistics.snapshot_sums import AddedOffset, SnapshotQuery, SnapshotSums

MOMENT_VECTOR_COUNT = 5
_MAX_MAGNITUDE = 1e250
"""Larger values count as non-finite, since their sums could overflow."""


class Contribution(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """One worker's sums over some splits, in answer to one request."""

    worker: str
    part_number: int
    terms: np.ndarray
    """One row of `Term` for each of `RoundTask.points`, then for each pending point that lacks one of its splits."""
    moments: np.ndarray
    """`encode_moments` of the splits that it evaluates at the starting point, if there are any."""
    curvature: np.ndarray
    """`CurvatureField` values if the task asks for a new Hessian, or those that its `scoring_query` asks for."""
    steps: np.ndarray
    """In a determinantal round, its local Newton step at each candidate, then the log-determinant of its estimate."""
    scores: np.ndarray
    """Validation statistics of each candidate and of the model in service."""
    is_supplement: bool = False
    """It is not its worker's first primary part, so it has no step, and no Hessian unless the round is pooled."""
    snapshot_sums: SnapshotSums | None = None

    def get_arrays(self) -> tuple[np.ndarray, ...]:
        return self.terms, self.moments, self.curvature, self.steps, self.scores


class Term(enum.IntEnum):
    """Sums over rows at one point, weighted by sample weight and without the penalty."""

    WEIGHT = 0
    LOSS = 1
    MOVEMENT = 2
    """Not a sum: the largest change of a margin since the Hessian point."""
    GRADIENT = 3
    """The first of `dimension` entries."""


class CurvatureField(enum.IntEnum):
    FLOOR = 0
    """The rows that it used have at least this multiple of the mean Hessian that it sends, if it is asked for one in a
    pooled round, and otherwise of its group's reference."""
    LEVERAGE = 1
    """No row that counts towards the floor has a larger `row @ inverse(reference) @ row`."""
    LOST_LEVERAGE = 2
    """The mean of curvature times leverage that the rows beyond LEVERAGE hold."""


class ClassField(enum.IntEnum):
    """They follow the `SamplingField` values: for each of `RoundTask.score_ages`, of the non-clicks and the clicks."""

    WEIGHT = 0
    SQUARED_WEIGHT = 1
    SAMPLING_VARIANCE = 2
    """An upper bound on that of the fit samples' weight."""


class SamplingField(enum.IntEnum):
    """They follow the `CurvatureField` values in a check. Each holds along any step of length 1 in the reference."""

    VARIANCE = 0
    """Of the summed slope, as estimated from the check samples."""
    MAX_SLOPE = 1
    MAX_CURVATURE = 2
    MAX_LEVERAGE = 3
    """These three are the `RowLimits`."""
    SAMPLED_LOSS = 4
    """The most by which the samples raise the loss above its tangent at the anchors, which is a lower bound."""
    SLOPE_ROUNDING = 5
    """What the rounding of second-order summaries can add to the summed slope."""


class RowSource(enum.StrEnum):
    """What a worker evaluates in place of the rows that do not fit in its memory."""

    PILOT = "pilot"
    """Nothing: it reads no more than fits."""
    SUMMARIES = "summaries"
    """It reads the splits that have none, and summarizes them at the first candidate."""
    CHECK_SAMPLES = "check_samples"
    """The summaries with their second sample, which has no part in any step."""
    FILES = "files"
    """It reads them again, and replaces their summaries."""


class SummaryQuery(msgspec.Struct, frozen=True, eq=False):
    source: RowSource
    window: int
    """The setting. A snapshot that is about to leave the window needs no refresh."""
    frame: "Frame | None" = None
    """That of the reference, in a starting round."""


class PendingPoint(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """An earlier point whose sums lack `missing_splits`."""

    coefficients: np.ndarray
    missing_splits: list[int]
    hessian_point: np.ndarray | None
    is_start: bool


VACANT_SHARE = 1e-30
"""The share of a group whose splits have all moved to other sites. Earlier points still have sums under its name."""


class Frame(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """What the starting round establishes about the objective."""

    basis: Basis
    penalty: Penalty
    group_shares: dict[str, float]
    """Each site's share of the sample weight; or only "", if all workers hold like samples."""
    mean_curvature: float
    """At the cold start. Without a reference blob, the reference is this multiple of the identity."""
    worker_count: int = 1
    """Of the starting round."""

    def get_group(self, site: str) -> str:
        return site if site in self.group_shares else min(self.group_shares)


class RoundTask(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """A point is the raw coefficients, then the intercept: exactly the numbers that a model would be written with."""

    kind: RoundKind
    candidates: list[np.ndarray]
    base: np.ndarray | None = None
    """The point from which the candidates were derived. None in the starting round, which has one candidate."""
    frame: Frame | None = None
    """None in the starting round, in which each worker chooses its own origins."""
    pending: list[PendingPoint] = []
    hessian_point: np.ndarray | None = None
    """Where the Hessians are, or were last, computed."""
    is_hessian_new: bool = False
    is_sampled: bool = True
    """A large worker may compute its Hessian from a sample of its rows."""
    is_coarse: bool = False
    """The sample may be far smaller, because the next round will replace this Hessian."""
    hessian_senders: list[str] = []
    """The workers that send their Hessian although the round is not pooled."""
    targets: dict[str, list[np.ndarray]] = {}
    """For each group and candidate: the predicted gradient there, less the group's own change since the base."""
    corrects_bias: bool = False
    current_point: np.ndarray | None = None
    score_center: float | None = None
    """None if no scores are needed."""
    held_out_unit: float | None = None
    """If set, the held-out rows are scored, with weights in this unit to keep their sums in float32's range."""
    snapshot_query: SnapshotQuery | msgspec.UnsetType = msgspec.UNSET
    accepted_ranges: np.ndarray | msgspec.UnsetType = msgspec.UNSET
    """For the release gate: the lower bound of each feature's accepted values, then the upper bound of each."""
    added_offset: AddedOffset | msgspec.UnsetType = msgspec.UNSET
    scoring_query: ScoringQuery | msgspec.UnsetType = msgspec.UNSET
    """Only in a round without a new Hessian."""
    summary_query: SummaryQuery | msgspec.UnsetType = msgspec.UNSET
    """Without it, every row is evaluated."""

    @property
    def row_source(self) -> RowSource | None:
        return self.summary_query.source if self.summary_query else None

    @property
    def score_bins(self) -> MarginBins:
        return get_bins(self.held_out_unit is not None)

    @property
    def dimension(self) -> int:
        return len(self.candidates[0])

    @property
    def points(self) -> list[np.ndarray]:
        return self.candidates if self.base is None else [*self.candidates, self.base]

    @property
    def score_ages(self) -> list[int]:
        return self.snapshot_query.score_ages if self.snapshot_query else []

    def needs_curvature(self, is_supplement: bool) -> bool:
        """A pooled round must be able to give the Hessian of all rows, whichever parts cover them."""
        return self.kind is RoundKind.POOLED or not is_supplement

    def expects_hessian(self, worker: str, is_supplement: bool = False) -> bool:
        is_sender = self.kind in (RoundKind.POOLED, RoundKind.RENEWAL) or worker in self.hessian_senders
        return is_sender and self.needs_curvature(is_supplement)


def encode_moments(moments: ColumnMoments) -> np.ndarray:
    return np.hstack(dataclasses.astuple(moments))


def count_hessian_values(dimension: int) -> int:
    """Return the length of a packed upper triangle."""
    return dimension * (dimension + 1) // 2


def is_bounded(values: np.ndarray) -> bool:
    return float(np.abs(values).max(initial=0.0)) < _MAX_MAGNITUDE


class ContributionLayout:
    """The array sizes that a task calls for."""

    def __init__(self, task: RoundTask) -> None:
        self._task = task
        self._missing_splits = [frozenset(point.missing_splits) for point in task.pending]

    def find_pending_points(self, splits: Collection[int]) -> list[int]:
        """Return the indices of the pending points that lack one of `splits`."""
        return [index for index, missing in enumerate(self._missing_splits) if not missing.isdisjoint(splits)]

    def compute_sizes(self, splits: Collection[int], is_supplement: bool = False) -> list[tuple[int, int]]:
        """Return (length, bytes per value) for each of `Contribution.get_arrays`."""
        task, pending_indices = self._task, self.find_pending_points(splits)
        has_moments = task.base is None or any(task.pending[index].is_start for index in pending_indices)
        scored_count = len(task.candidates) + (task.current_point is not None)
        has_steps = task.kind is RoundKind.DETERMINANTAL and not is_supplement
        curvature_count = len(CurvatureField) * (task.is_hessian_new and task.needs_curvature(is_supplement))
        if task.row_source is RowSource.CHECK_SAMPLES:
            curvature_count += len(SamplingField) + 2 * len(ClassField) * len(task.score_ages)
        return [
            ((len(task.points) + len(pending_indices)) * (Term.GRADIENT + task.dimension), 8),
            ((3 + MOMENT_VECTOR_COUNT * (task.dimension - 1)) * has_moments, 8),
            (task.scoring_query.value_count if task.scoring_query else curvature_count, 8),
            ((len(task.candidates) * task.dimension + 1) * has_steps, 8),
            (scored_count * task.score_bins.statistic_count * (task.score_center is not None), 4),
        ]

    def is_well_formed(self, contribution: Contribution, splits: Collection[int], weight_sum: float) -> bool:
        """`weight_sum` is the training weight that was reported for `splits`, after decay."""
        task, sums = self._task, contribution.snapshot_sums
        query, has_current = task.snapshot_query, task.current_point is not None
        if sums and not (query and sums.is_well_formed(query, task.dimension - 1, len(task.candidates), has_current)):
            return False
        sizes = [(len(array), array.itemsize) for array in contribution.get_arrays()]
        return sizes == self.compute_sizes(splits, contribution.is_supplement) and math.isclose(
            contribution.terms[Term.WEIGHT], weight_sum, rel_tol=1e-9
        )
