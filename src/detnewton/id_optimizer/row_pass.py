"""One pass over a worker's rows at one point.

Margins are computed slice by slice, and sums by id field by field. So no two threads write the same memory, and the
results do not depend on their number.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial, reduce
from operator import iadd
from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.coarse_hessian import CoarseHessianSum, symmetrize_products
from detnewton.id_optimizer.hierarchy import HierarchyArrays
from detnewton.id_optimizer.state import Hierarchy, Regression
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids.cholesky import pack_upper
from detnewton.numerics.ids.dictionary import NULL_SLOT
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.numerics.ids.products import add_id_margins, add_id_products
from detnewton.numerics.ids.sparse_vectors import ParentVotes, SparseSum
from detnewton.numerics.linear_solver import pack_symmetric
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.optimizer.task import count_hessian_values

_PANEL_ROW_COUNT = 4104
_MIN_GROUP_ROW_COUNT, _MAX_GROUP_COUNT = 20_000, 16
"""Each group of slices has its own coarse Hessian, of about 20 MB."""
_MIN_SAMPLE_ROW_COUNT = 100_000
"""Of the coarse Hessian, on all workers together."""
_SAMPLES_PER_PENALTY = 20
"""An id whose curvature equals its penalty has this many sampled rows."""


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
        exact_sums = np.zeros(count_hessian_values(task.dense.dimension) * task.needs_dense_hessian + 1)
        extremes = np.zeros((task.dense.dimension - 1) * task.needs_dense_hessian)
        if task.needs_dense_hessian:
            extremes = reduce(np.maximum, map_in_threads(self._measure_extremes, self._slices, thread_count), extremes)
            reduce(iadd, map_in_threads(self._sum_exact_curvature, self._slices, thread_count), exact_sums)
        dropped = map_in_threads(_count_dropped_rows, self._groups if task.counts_dropped_rows else (), thread_count)
        return IdSums(
            gradients=list(gradients),
            head_gradient=np.concatenate(head_gradients),
            curvatures=list(map_in_threads(self._sum_curvatures, fields if task.hierarchy else (), thread_count)),
            votes=list(map_in_threads(self._count_votes, task.list_links(), thread_count)),
            regression_sums=list(map_in_threads(self._sum_regression, task.list_regressions(), thread_count)),
            coarse_hessian=self._sum_coarse_hessian(task.hierarchy) if task.hierarchy else np.zeros(0),
            dense_hessian=exact_sums[:-1],
            extremes=extremes,
            trace=float(exact_sums[-1]),
            dropped_row_count=sum(dropped),
        )

    def _sum_by_id(
        self, field: int, get_factors: Callable[[EvaluatedSlice], np.ndarray], squares_values: bool = False
    ) -> tuple[np.ndarray, float]:
        """Return each id's sum of its values times their rows' factors, and a bound on the rounding errors' sum."""
        total, error = np.zeros(self._layout.field_sizes[field]), 0.0

        def sum_slices(slot_count: int, slices: list[EvaluatedSlice]) -> tuple[np.ndarray, float]:
            sums, blocks = np.zeros(slot_count), [item.id_blocks[field] for item in slices]
            return sums, add_id_products(blocks, list(map(get_factors, slices)), sums, squares_values)

        for group in self._groups:
            # A few long lists would otherwise occupy only a few threads.
            indices, entry_count = group.slot_indices[field], sum(len(s.id_blocks[field].slots) for s in group.slices)
            count = min(entry_count // (16 * len(indices) + 2**20), _MAX_GROUP_COUNT // self._task.field_count) or 1
            subsets, thread_count = (
                (group.slices[index::count] for index in range(count)),
                min(count, self._thread_count),
            )
            for sums, sum_error in map_in_threads(partial(sum_slices, len(indices)), subsets, thread_count):
                call_kernel("scatter_slots", sums, group.scale, indices, total)
                error += (3 + _MAX_GROUP_COUNT * len(self._groups)) * group.scale * sum_error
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
            column = item.block.get_column(feature) * multipliers[feature] + addends[feature]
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

    def _sum_exact_curvature(self, member: tuple[EvaluatedSlice, SliceGroup]) -> np.ndarray:
        """Return the packed dense Hessian of all of a slice's rows, then the trace of their ids' Hessian."""
        item, group = member
        curvatures = group.scale * item.curvatures[: item.block.row_count]
        panels = self._gather_panels(item, np.arange(len(curvatures)), curvatures)
        hessian = reduce(iadd, (panel @ panel.T for _, panel in panels))
        return np.append(pack_symmetric(hessian), _bound_squared_norms(item) @ curvatures)

    def _measure_extremes(self, member: tuple[EvaluatedSlice, SliceGroup]) -> np.ndarray:
        (item, _), deviations = member, np.zeros(len(self._basis.scales), np.float32)
        block = item.block
        exact_centers = (self._basis.centers - block.shifts) / block.units
        centers = np.clip(exact_centers, -1e30, 1e30).astype(np.float32)
        tiles = block.tiles, block.positions
        call_kernel("measure_extremes", *tiles, centers, item.curvatures, deviations.view(np.int32))
        rounding_errors = 2.0**-21 * (deviations + np.abs(centers)) + np.abs(exact_centers - centers)
        return np.asarray((deviations + rounding_errors) * block.units / self._basis.scales)

    def _sum_coarse_hessian(self, hierarchy: Hierarchy) -> np.ndarray:
        arrays = HierarchyArrays.from_store(hierarchy, self._layout.field_sizes, self._store)
        samples = list(map_in_threads(self._sample_rows, self._slices, self._thread_count))
        group_count = min(sum(len(rows) for rows, _ in samples) // _MIN_GROUP_ROW_COUNT + 1, _MAX_GROUP_COUNT)
        dense_count = self._task.dense.dimension
        dense_sums = np.zeros((group_count, dense_count, dense_count))

        def sum_group(index: int) -> np.ndarray:
            coarse = CoarseHessianSum(hierarchy, arrays, dense_count)
            for position in range(index, len(samples), group_count):
                (item, group), (rows, curvatures) = self._slices[position], samples[position]
                blocks = (block.take_rows(rows).get_arrays() for block in item.id_blocks)
                coarse.load_rows({f: (*cells, group.slot_indices[f]) for f, cells in enumerate(blocks)}, len(rows))
                for first_row, panel in self._gather_panels(item, rows, curvatures):
                    dense_sums[index] += panel @ panel.T
                    coarse.add_rows(first_row, panel[-1], panel)
            return coarse.matrix

        products = reduce(iadd, map_in_threads(sum_group, range(group_count), self._thread_count))
        matrix = np.empty((dense_count + hierarchy.column_count,) * 2)
        matrix[:dense_count] = np.hstack([dense_sums.sum(axis=0), products[:, :dense_count].T])
        matrix[dense_count:, dense_count:] = symmetrize_products(products[:, dense_count:])
        return pack_upper(matrix)

    def _sample_rows(self, member: tuple[EvaluatedSlice, SliceGroup]) -> tuple[np.ndarray, np.ndarray]:
        """Return a sample in proportion to an estimate of each row's leverage, and its inflated curvatures."""
        (item, group), frame = member, self._task.dense.frame
        block = item.block
        curvatures = group.scale * item.curvatures[: block.row_count]
        if not self._task.is_sampled:
            return np.arange(len(curvatures)), curvatures
        assert frame
        dense_norms = np.zeros(len(block.weights))
        basis_map = block.compute_basis_map(self._basis.centers, self._basis.scales)
        call_kernel("add_squared_norms", block.tiles, block.positions, *basis_map, dense_norms)
        rates = 1 + dense_norms[: block.row_count] / self._task.dense.dimension
        rates *= _MIN_SAMPLE_ROW_COUNT / 2 / frame.mean_curvature
        rates += _bound_squared_norms(item) * (_SAMPLES_PER_PENALTY / self._task.id_l2 / self._task.field_count)
        rates = np.minimum(rates * curvatures, 1.0)
        rows = np.flatnonzero(np.random.default_rng(block.first_row).random(len(rates)) < rates)
        return rows, curvatures[rows] / rates[rows]

    def _gather_panels(
        self, item: EvaluatedSlice, rows: np.ndarray, curvatures: np.ndarray
    ) -> Iterator[tuple[int, np.ndarray]]:
        basis_map = item.block.compute_basis_map(self._basis.centers, self._basis.scales)
        for start in range(0, len(rows), _PANEL_ROW_COUNT):
            panel_rows = slice(start, start + _PANEL_ROW_COUNT)
            yield start, item.block.gather_panel(rows[panel_rows], np.sqrt(curvatures[panel_rows]), basis_map)


def _bound_squared_norms(item: EvaluatedSlice) -> np.ndarray:
    """Return at least the squared norm of each row's id values, among which an id may repeat."""
    squared_norms = np.full(item.block.row_count, float(sum(block.offsets is None for block in item.id_blocks)))
    for block in item.id_blocks:
        if block.offsets is not None:
            norms = np.diff(block.offsets).astype(np.float64)
            if block.values is not None:
                rows = np.flatnonzero(norms)
                norms[rows] = np.add.reduceat(np.abs(block.values), block.offsets[rows], dtype=np.float64)
            squared_norms += norms * norms
    return squared_norms


def _count_dropped_rows(group: SliceGroup) -> int:
    indicators, count = [(indices < 0).astype(np.float64) for indices in group.slot_indices], 0
    for indicator in indicators:
        indicator[NULL_SLOT] = 0
    for item in group.slices:
        counts = np.zeros(len(item.block.weights))
        add_id_margins([replace(block, values=None) for block in item.id_blocks], indicators, counts)
        count += int(np.count_nonzero(counts[item.block.weights > 0]))
    return count
