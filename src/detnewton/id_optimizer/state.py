"""The id optimizer's committed state. It is small: strings whose names end in `_digest` name its long vectors."""

import bisect
import enum
import math

import msgspec
import numpy as np
from msgspec.structs import astuple

from detnewton.optimizer.state import OptimizerState

INITIAL_MAX_CHANGE = 0.5


class StoredIds(msgspec.Struct, frozen=True, array_like=True):
    """The id coefficients of another model, for the fields of this retrain."""

    vocabulary_digest: str
    coefficients_digest: str


class IdVector(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """A point or a gradient."""

    dense: np.ndarray
    """As in the dense optimizer."""
    ids_digest: str
    """float32, in the order of the vocabulary."""
    head_remainders: np.ndarray
    """What float32 has rounded away from the entries of `IdLayout.heads`."""


class FieldNode(msgspec.Struct, frozen=True, array_like=True):
    """A field's ids, less what the ids of the node `child` explain. Node `f` is the primary node of field `f`."""

    field: int
    child: int | None


class Regression(msgspec.Struct, frozen=True, array_like=True):
    """A coarse column: the coefficients with which one field imitates a dense column. The last is the intercept."""

    field: int
    feature: int


class Hierarchy(msgspec.Struct, frozen=True, array_like=True):
    """The change of variables that decouples nested fields, and the coarse basis in the new variables."""

    nodes: list[FieldNode]
    regressions: list[Regression]
    column_count: int
    """Of the coarse basis, without the dense columns. Those of the regressions come last."""
    arrays_digest: str


class IdLayout(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """What round 0 establishes."""

    vocabulary_digest: str
    field_sizes: list[int]
    heads: list[int]
    """The sorted indices of the ids that have a coarse column of their own."""
    head_mean_squares: np.ndarray
    """Of their columns."""
    nodes: list[FieldNode]
    regressions: list[Regression]
    weight_sum: float
    """Workers divide their id sums by it, which keeps them in the range of float32."""
    max_row_length: int
    """No row has more ids."""
    mean_square_sum: float
    """The mean squared norm of a row's id values."""

    def get_range(self, field: int) -> slice:
        start = sum(self.field_sizes[:field])
        return slice(start, start + self.field_sizes[field])

    def find_heads(self, field: int) -> tuple[slice, np.ndarray]:
        """Return the field's part of `heads`, and those heads' indices within the field."""
        ids = self.get_range(field)
        positions = slice(*(bisect.bisect_left(self.heads, bound) for bound in (ids.start, ids.stop)))
        return positions, np.array(self.heads[positions], np.int64) - ids.start


class Preconditioner(msgspec.Struct, frozen=True, eq=False, array_like=True):
    hierarchy: Hierarchy
    inverse_pivots_digest: str
    """float32, for the ids of each node."""
    factor_digest: str
    """The packed Cholesky factor of the penalized coarse Hessian."""
    overlaps: np.ndarray
    """The curvature that the pivots attribute to each coarse column."""
    gram_digest: str
    """The packed Gram matrix of the coarse columns, which the next build with this hierarchy reuses."""


class AcceptedPoint(msgspec.Struct, frozen=True, eq=False, array_like=True):
    point: IdVector
    gradient: IdVector
    """Of the penalized objective."""
    slopes: np.ndarray
    """The products of `gradient` and the moves between the earlier points of the history, the newest last."""
    curvatures: np.ndarray
    """The products of the same moves and the change of the gradient since the last point."""


class StepKind(enum.StrEnum):
    NONE = "none"
    """The retrain ends."""
    START = "start"
    """To the warm start, or else to the intercept alone."""
    FULL = "full"
    COARSE = "coarse"
    """The Newton step within the coarse basis."""
    BACKTRACK = "backtrack"
    """Towards the rejected point."""


class IdDecision(msgspec.Struct, frozen=True, kw_only=True):
    """The scalars from which a replay recomputes a step."""

    kind: StepKind
    is_accepted: bool = False
    """The round's point joins the history, and its coarse Hessian, if it has one, replaces the preconditioner."""
    pair_count: int = 0
    length: float = 0.0
    intercept_shift: float = 0.0
    max_change: float = INITIAL_MAX_CHANGE
    """Of an id coefficient."""


class IdProgress(msgspec.Struct, frozen=True, kw_only=True):
    """What the decisions depend on. No step does so directly."""

    objective: float = math.inf
    """Of the accepted point."""
    curvature_sum: float = 0.0
    """The mean curvature of a row, when the preconditioner was built."""
    build_round: int = 0
    parameter_count: float = 0.0
    obstacle: str = ""
    """What kept the last check from certifying the gap, if further steps may not remove it."""


class IdState(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    dense: OptimizerState
    """The settings, the moments and the dense part of each point, as the release gate reads them."""
    field_names: list[str]
    requested_id_l2: float | None
    max_ids: int
    initial: StoredIds | None = None
    """The warm start, until round 0 has converted it."""
    current: StoredIds | None = None
    """The model in service."""
    layout: IdLayout | None = None
    """None until round 0 has been combined. So are the next two fields 0."""
    id_l2: float = 0.0
    dropped_id_count: int = 0
    dropped_row_count: int = 0
    """The training rows with an id beyond `max_ids`. Round 1 counts them."""
    hierarchy: Hierarchy | None = None
    """For the next coarse Hessian."""
    preconditioner: Preconditioner | None = None
    history: list[AcceptedPoint] = []
    """The newest is the accepted point."""
    point: IdVector | None = None
    """The one that the next round evaluates."""
    decision: IdDecision = IdDecision(kind=StepKind.START)
    """The one that led to `point`."""
    needs_coarse_hessian: bool = False
    needs_dense_hessian: bool = False
    progress: IdProgress = IdProgress()

    @property
    def id_count(self) -> int:
        return sum(self.layout.field_sizes) if self.layout else 0

    def list_vector_digests(self) -> list[str]:
        digests = [digest for model in (self.initial, self.current) if model for digest in astuple(model)]
        digests += [vector.ids_digest for item in self.history for vector in (item.point, item.gradient)]
        if self.layout and self.hierarchy and self.point:
            digests += [self.layout.vocabulary_digest, self.hierarchy.arrays_digest, self.point.ids_digest]
        if built := self.preconditioner:
            digests += [
                built.hierarchy.arrays_digest,
                built.inverse_pivots_digest,
                built.factor_digest,
                built.gram_digest,
            ]
        return sorted(set(digests))
