"""One pass over a worker's rows at one point.

Margins are computed slice by slice, and sums by id field by field. So no two threads write the same memory, and the
results do not depend on their number.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial, reduce
from itertools import groupby
from operator import iadd
from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.coarse_hessian import CoarseHessianSum
from detnewton.id_optimizer.hierarchy import HierarchyArrays
from detnewton.id_optimizer.state import Hierarchy, Regression
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids.block import gather_cells
from detnewton.numerics.ids.dictionary import NULL_SLOT
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.numerics.ids.products import add_id_margins, add_id_products
from detnewton.numerics.ids.sparse_vectors import ParentVotes, SparseSum
from detnewton.numerics.linear_solver import pack_symmetric
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.row_block import pad_rows
from detnewton.optimizer.task import count_hessian_values

_MIN_PANEL_ROW_COUNT, _PANEL_CELL_COUNT = 4104, 2**18
_BATCH_ROW_COUNT = 2**14
"""The samples of several slices are converted together, because each kernel call then waits for the GIL."""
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


class _SliceSample(NamedTuple):
    item: EvaluatedSlice
    group: SliceGroup
    rows: np.ndarray
    curvatures: np.ndarray
    """Of `rows`, divided by their sampling rates."""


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
            assert all(item.id_blocks[field].offsets is None for item in group.slices for field in link)
            jobs = [
                (item.block.row_count, *(item.id_blocks[f].extents[0] for f in link), item.curvatures.ctypes.data)
                for item in group.slices
            ]
            call_kernel("count_votes", np.array(jobs, np.int64), indices[parent], candidates, surpluses)
            call_kernel("merge_votes", indices[child].astype(np.int64), candidates, group.scale * surpluses, *totals)
        return ParentVotes.from_arrays(*totals)

    def _sum_exact_curvature(self, member: tuple[EvaluatedSlice, SliceGroup]) -> np.ndarray:
        """Return the packed dense Hessian of all of a slice's rows, then the trace of their ids' Hessian."""
        item, group = member
        curvatures = group.scale * item.curvatures[: item.block.row_count]
        panels = self._gather_panels(item, np.arange(len(curvatures)), curvatures)
        hessian = reduce(iadd, (np.dot(panel, panel.T) for panel in panels))  # `@` would hold the GIL.
        return np.append(pack_symmetric(hessian), group.scale * np.sum(_bound_squared_norms(item) * item.curvatures))

    def _measure_extremes(self, member: tuple[EvaluatedSlice, SliceGroup]) -> np.ndarray:
        (item, _), deviations = member, np.zeros(len(self._basis.scales), np.float32)
        block = item.block
        exact_centers = (self._basis.centers - block.shifts) / block.units
        centers = np.clip(exact_centers, -1e30, 1e30).astype(np.float32)
        tiles = block.tiles.descriptor, block.positions
        call_kernel("measure_extremes", *tiles, centers, item.curvatures, deviations.view(np.int32))
        rounding_errors = 2.0**-21 * (deviations + np.abs(centers)) + np.abs(exact_centers - centers)
        return np.asarray((deviations + rounding_errors) * block.units / self._basis.scales)

    def _sum_coarse_hessian(self, hierarchy: Hierarchy) -> np.ndarray:
        arrays = HierarchyArrays.from_store(hierarchy, self._layout.field_sizes, self._store)
        samples = list(map_in_threads(self._sample_rows, self._slices, self._thread_count))
        group_count = min(sum(len(sample.rows) for sample in samples) // _MIN_GROUP_ROW_COUNT + 1, _MAX_GROUP_COUNT)

        def sum_group(index: int) -> np.ndarray:
            coarse = CoarseHessianSum(hierarchy, arrays, self._task.dense.dimension)
            for batch in _batch_samples(samples[index::group_count]):
                cells = gather_cells([sample.item.id_blocks for sample in batch], [sample.rows for sample in batch])
                fields = {f: (*cells[f], indices) for f, indices in enumerate(batch[0].group.slot_indices)}
                coarse.load_rows(fields, sum(len(sample.rows) for sample in batch))
                first_row = 0
                for item, _, rows, curvatures in batch:
                    for panel in self._gather_panels(item, rows, curvatures):
                        coarse.add_rows(first_row, panel[-1], panel)
                        first_row += panel.shape[1]
            return coarse.pack_matrix()

        return reduce(iadd, map_in_threads(sum_group, range(group_count), self._thread_count))

    def _sample_rows(self, member: tuple[EvaluatedSlice, SliceGroup]) -> _SliceSample:
        """Return a sample in proportion to an estimate of each row's leverage."""
        (item, group), task = member, self._task
        block = item.block
        if not task.is_sampled:
            return _SliceSample(*member, np.arange(block.row_count), group.scale * item.curvatures[: block.row_count])
        assert task.dense.frame
        base_density = _MIN_SAMPLE_ROW_COUNT / 2 / task.dense.frame.mean_curvature
        id_densities = _bound_squared_norms(item) * (_SAMPLES_PER_PENALTY / task.id_l2 / task.field_count)
        densities = np.full(len(block.weights), base_density + id_densities)
        scales = self._basis.scales * (task.dense.dimension / base_density) ** 0.5
        basis_map = block.compute_basis_map(self._basis.centers, scales)
        call_kernel("add_squared_norms", block.tiles.descriptor, block.positions, *basis_map, densities)
        draws = np.random.default_rng(block.first_row).random(block.row_count)
        rows, count = np.empty(block.row_count, np.int64), np.empty(1, np.int64)
        call_kernel("select_rows", item.curvatures, group.scale, densities, draws, rows, count)
        return _SliceSample(*member, rows[: count[0]].copy(), draws[: count[0]].copy())

    def _gather_panels(self, item: EvaluatedSlice, rows: np.ndarray, curvatures: np.ndarray) -> Iterator[np.ndarray]:
        basis_map = item.block.compute_basis_map(self._basis.centers, self._basis.scales)
        row_count = _MIN_PANEL_ROW_COUNT * (
            _PANEL_CELL_COUNT // _MIN_PANEL_ROW_COUNT // self._task.dense.dimension or 1
        )
        for start in range(0, len(rows), row_count):
            panel_rows = slice(start, start + row_count)
            yield item.block.gather_panel(rows[panel_rows], np.sqrt(curvatures[panel_rows]), basis_map)


def _batch_samples(samples: list[_SliceSample]) -> Iterator[list[_SliceSample]]:
    """Yield consecutive samples of one `SliceGroup`, until they have `_BATCH_ROW_COUNT` rows."""
    for _, group_samples in groupby(samples, lambda sample: id(sample.group)):
        batch, row_count = list[_SliceSample](), 0
        for sample in group_samples:
            if row_count >= _BATCH_ROW_COUNT:
                yield batch
                batch, row_count = [], 0
            batch.append(sample)
            row_count += len(sample.rows)
        yield batch


def _bound_squared_norms(item: EvaluatedSlice) -> np.ndarray | float:
    """Return at least the squared norm of each padded row's id values, among which an id may repeat."""
    squared_norms: np.ndarray | float = float(sum(block.offsets is None for block in item.id_blocks))
    for block in item.id_blocks:
        if block.offsets is not None:
            norms = pad_rows(np.diff(block.offsets), len(item.curvatures), np.float64)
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
