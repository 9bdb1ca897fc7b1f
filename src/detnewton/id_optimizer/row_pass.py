"""One pass over a worker's rows at one point.

Margins are computed slice by slice, and sums by id field by field. So no two threads write the same memory, and the
results do not depend on their number.
"""

import math
from collections.abc import Callable, Iterator
from functools import reduce
from operator import iadd
from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.coarse_hessian import CoarseHessianSum, symmetrize_products
from detnewton.id_optimizer.hierarchy import HierarchyArrays
from detnewton.id_optimizer.state import Regression
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids.cholesky import pack_upper
from detnewton.numerics.ids.dictionary import NULL_SLOT
from detnewton.numerics.ids.evaluation import EvaluatedSlice, gather_panel
from detnewton.numerics.ids.sparse_vectors import ParentVotes, SparseSum
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads

_PANEL_ROW_COUNT = 4104
_MIN_GROUP_ROW_COUNT, _MAX_GROUP_COUNT = 100_000, 16
"""Each group of slices has its own coarse Hessian, of about 20 MB."""
_UNIT_ROUNDOFF = 2.0**-53


class SliceGroup(NamedTuple):
    """The slices that share their dictionaries and their decay."""

    slices: list[EvaluatedSlice]
    slot_indices: list[np.ndarray]
    """For each field and slot: the int32 index in the field, or -1 if the vocabulary lacks the key."""
    scale: float
    """The decay, divided by the weight of all workers' rows."""


class RowPass:
    def __init__(self, task: IdTask, store: VectorStore, groups: list[SliceGroup], thread_count: int) -> None:
        assert task.layout and task.dense.frame
        self._task, self._layout, self._basis = task, task.layout, task.dense.frame.basis
        self._store, self._groups, self._thread_count = store, groups, thread_count
        self._slices = [(item, group) for group in groups for item in group.slices]

    def compute_sums(self) -> IdSums:
        task, fields, thread_count = self._task, range(self._task.field_count), self._thread_count
        gradients, head_gradients = zip(*map_in_threads(self._sum_gradient, fields, thread_count), strict=True)
        traces = map_in_threads(_sum_trace, self._slices if task.hessian_dimension else (), thread_count)
        dropped = map_in_threads(_count_dropped_rows, self._groups if task.counts_dropped_rows else (), thread_count)
        return IdSums(
            gradients=list(gradients),
            head_gradient=np.concatenate(head_gradients),
            curvatures=list(map_in_threads(self._sum_curvatures, fields if task.hierarchy else (), thread_count)),
            votes=list(map_in_threads(self._count_votes, task.list_links(), thread_count)),
            regression_sums=list(map_in_threads(self._sum_regression, task.list_regressions(), thread_count)),
            hessian=self._sum_hessian() if task.hessian_dimension else np.zeros(0),
            trace=math.fsum(traces),
            dropped_row_count=sum(dropped),
        )

    def _sum_by_id(
        self, field: int, get_factors: Callable[[EvaluatedSlice], np.ndarray], squares_values: bool = False
    ) -> tuple[np.ndarray, float]:
        """Return each id's sum of its values times their rows' factors, and a bound on the rounding errors' sum."""
        total, error = np.zeros(self._layout.field_sizes[field]), 0.0
        for group in self._groups:
            sums, magnitude_sum = np.zeros(len(group.slot_indices[field])), np.zeros(1)
            for item in group.slices:
                cells = item.id_blocks[field].get_arrays()
                call_kernel("add_id_products", *cells, get_factors(item), squares_values, sums, magnitude_sum)
            sums *= group.scale
            call_kernel("scatter_slots", sums, group.slot_indices[field], total)
            error += (3 + len(self._groups)) * _UNIT_ROUNDOFF * group.scale * float(magnitude_sum[0])
        return total, error

    def _sum_gradient(self, field: int) -> tuple[SparseSum, np.ndarray]:
        (total, error), (_, heads) = self._sum_by_id(field, lambda item: item.residuals), self._layout.find_heads(field)
        head_gradient, total[heads] = total[heads], 0.0
        return SparseSum.from_array(total, error), head_gradient

    def _sum_curvatures(self, field: int) -> SparseSum:
        return SparseSum.from_array(*self._sum_by_id(field, lambda item: item.curvatures, squares_values=True))

    def _sum_regression(self, regression: Regression) -> SparseSum:
        def compute_factors(item: EvaluatedSlice) -> np.ndarray:
            if (feature := regression.feature) == len(self._basis.scales):
                return item.curvatures
            multipliers, addends = item.block.compute_basis_map(self._basis.centers, self._basis.scales)
            column = (item.block.tiles[:, feature] * multipliers[feature] + addends[feature]).ravel()
            return np.asarray(column * item.curvatures)

        return SparseSum.from_array(*self._sum_by_id(regression.field, compute_factors))

    def _count_votes(self, link: tuple[int, int]) -> ParentVotes:
        def create_votes(length: int) -> tuple[np.ndarray, np.ndarray]:
            return np.full(length, -1, np.int32), np.zeros(length)

        child, parent = link
        totals = create_votes(self._layout.field_sizes[child])
        for group in self._groups:
            indices = group.slot_indices
            candidates, surpluses = create_votes(len(indices[child]))
            for item in group.slices:
                blocks = item.id_blocks[child], item.id_blocks[parent]
                assert all(block.offsets is None for block in blocks)
                slots = (block.slots for block in blocks)
                call_kernel("count_votes", *slots, indices[parent], item.curvatures, candidates, surpluses)
            call_kernel("merge_votes", indices[child].astype(np.int64), candidates, group.scale * surpluses, *totals)
        return ParentVotes.from_arrays(*totals)

    def _sum_hessian(self) -> np.ndarray:
        hierarchy, dense_count = self._task.hierarchy, self._task.dense.dimension
        arrays = HierarchyArrays.from_store(hierarchy, self._layout.field_sizes, self._store) if hierarchy else None
        row_count = sum(item.block.row_count for item, _ in self._slices)
        group_count = min(row_count // _MIN_GROUP_ROW_COUNT + 1, _MAX_GROUP_COUNT)
        dense_sums = np.zeros((group_count, dense_count, dense_count))

        def sum_group(index: int) -> np.ndarray:
            coarse = CoarseHessianSum(hierarchy, arrays, dense_count) if hierarchy and arrays else None
            for item, group in self._slices[index::group_count]:
                if coarse:
                    cells = zip(item.id_blocks, group.slot_indices, strict=True)
                    fields = {field: (*block.get_arrays(), indices) for field, (block, indices) in enumerate(cells)}
                    coarse.load_rows(fields, item.block.row_count)
                for first_row, panel in self._gather_panels(item, group.scale):
                    dense_sums[index] += panel @ panel.T
                    if coarse:
                        coarse.add_rows(first_row, panel[-1], panel)
            return coarse.matrix if coarse else np.zeros((0, dense_count))

        products = reduce(iadd, map_in_threads(sum_group, range(group_count), self._thread_count))
        matrix = np.empty((self._task.hessian_dimension,) * 2)
        matrix[:dense_count] = np.hstack([dense_sums.sum(axis=0), products[:, :dense_count].T])
        matrix[dense_count:, dense_count:] = symmetrize_products(products[:, dense_count:])
        return pack_upper(matrix)

    def _gather_panels(self, item: EvaluatedSlice, scale: float) -> Iterator[tuple[int, np.ndarray]]:
        factors = np.sqrt(scale * item.curvatures[: item.block.row_count])
        basis_map = item.block.compute_basis_map(self._basis.centers, self._basis.scales)
        for start in range(0, len(factors), _PANEL_ROW_COUNT):
            yield start, gather_panel(item.block, start, factors[start : start + _PANEL_ROW_COUNT], *basis_map)


def _sum_trace(member: tuple[EvaluatedSlice, SliceGroup]) -> float:
    """Return at least the curvature-weighted sum of the rows' squared norms, in which an id may repeat."""
    item, group = member
    squared_norms = np.full(item.block.row_count, float(sum(block.offsets is None for block in item.id_blocks)))
    for block in item.id_blocks:
        if block.offsets is not None:
            norms = np.diff(block.offsets).astype(np.float64)
            if block.values is not None:
                rows = np.flatnonzero(norms)
                norms[rows] = np.add.reduceat(np.abs(block.values), block.offsets[rows], dtype=np.float64)
            squared_norms += norms * norms
    return group.scale * float(squared_norms @ item.curvatures[: len(squared_norms)])


def _count_dropped_rows(group: SliceGroup) -> int:
    indicators, count = [(indices < 0).astype(np.float64) for indices in group.slot_indices], 0
    for indicator in indicators:
        indicator[NULL_SLOT] = 0
    for item in group.slices:
        counts = np.zeros(len(item.block.weights))
        for block, indicator in zip(item.id_blocks, indicators, strict=True):
            slots, offsets, values = block.get_arrays()
            call_kernel("add_id_margins", slots, offsets, values[:0], indicator, counts)
        count += int(np.count_nonzero(counts[item.block.weights > 0]))
    return count
