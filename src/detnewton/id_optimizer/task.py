"""The numerical content of a request for an id model."""

import msgspec
from msgspec.structs import astuple

from detnewton.id_optimizer.state import FieldNode, Hierarchy, IdLayout, IdState, IdVector, Regression, StoredIds
from detnewton.optimizer.request import EXACT_REJECTION_COUNT, build_task
from detnewton.optimizer.task import RoundTask

_MAX_PROFILED_SNAPSHOT_COUNT = 100
"""It bounds the size of `IdSums.field_sums`."""


class IdTask(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    dense: RoundTask
    field_count: int
    layout: IdLayout | None = None
    """None in round 0, which counts the keys."""
    point: IdVector | None = None
    current: StoredIds | None = None
    """The ids of `dense.current_point`."""
    hierarchy: Hierarchy | None = None
    """If set, the workers send the coarse Hessian and each id's curvature."""
    is_sampled: bool = True
    """The coarse Hessian may come from a sample of the rows, whose size depends on `id_l2`."""
    id_l2: float = 0.0
    needs_dense_hessian: bool = False
    needs_structure: bool = False
    """The workers send the votes and the sums for the nodes and regressions of `layout`."""
    counts_dropped_rows: bool = False

    @property
    def id_count(self) -> int:
        return sum(self.layout.field_sizes) if self.layout else 0

    def list_links(self) -> list[tuple[int, int]]:
        """Return the child field and the parent field of each vote."""
        nodes: list[FieldNode] = self.layout.nodes if self.layout and self.needs_structure else []
        return [(node.child, node.field) for node in nodes if node.child is not None]

    def list_regressions(self) -> list[Regression]:
        return self.layout.regressions if self.layout and self.needs_structure else []

    def list_profiled_ages(self) -> list[int]:
        """Return the snapshots that need `FieldSums`. Only a round with the dense Hessian can converge."""
        query = self.dense.snapshot_query
        return sorted(query.score_ages)[:_MAX_PROFILED_SNAPSHOT_COUNT] if query and self.needs_dense_hessian else []

    def list_vector_digests(self) -> list[str]:
        digests = [self.layout.vocabulary_digest, self.point.ids_digest] if self.layout and self.point else []
        digests += astuple(self.current) if self.current else ()
        return sorted({*digests, *([self.hierarchy.arrays_digest] if self.hierarchy else [])})


def build_id_task(state: IdState) -> IdTask:
    dense, is_first = build_task(state.dense), state.layout is not None and not state.history
    return IdTask(
        dense=dense,
        field_count=len(state.field_names),
        layout=state.layout,
        point=state.point,
        current=state.current if dense.current_point is not None else None,
        hierarchy=state.hierarchy if state.needs_coarse_hessian else None,
        is_sampled=state.dense.rejected_step_count < EXACT_REJECTION_COUNT,
        id_l2=state.id_l2,
        needs_dense_hessian=state.needs_dense_hessian,
        needs_structure=is_first,
        counts_dropped_rows=is_first and state.dropped_id_count > 0,
    )
