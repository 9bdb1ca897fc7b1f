"""Sums the outer products of rows in the coarse basis: the data's on a worker, and the penalty's on the leader."""

from collections.abc import Mapping
from functools import reduce

import numpy as np

from detnewton.id_optimizer.hierarchy import HierarchyArrays, list_levels
from detnewton.id_optimizer.state import Hierarchy
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.optimizer.task import count_hessian_values

FieldCells = tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]
"""`IdBlock.get_arrays`, then each slot's int32 index in the field, which is -1 if the vocabulary lacks it."""

_NO_CELLS = np.zeros(0, np.uint32), np.zeros(0, np.int64), np.zeros(0, np.float32), np.zeros(0, np.int32)
_PENALTY_BLOCK_LENGTH = 2**16
_PENALTY_GROUP_BLOCK_COUNT = 16


class CoarseHessianSum:
    """For one thread."""

    def __init__(self, hierarchy: Hierarchy, arrays: HierarchyArrays, dense_count: int) -> None:
        self._hierarchy, self._arrays = hierarchy, arrays
        self._order = [index for level in list_levels(hierarchy.nodes) for index in level]
        self._dense_products = np.zeros((dense_count, dense_count))
        self._products = np.zeros((hierarchy.column_count, dense_count + hierarchy.column_count))
        """In the layout of `accumulate_coarse_hessian`."""
        scratch_shape = 2, self._products.shape[1] + 1
        self._scratch = np.zeros(scratch_shape, np.uint32), np.zeros(scratch_shape)
        self._bounds = np.zeros((0, 0), np.uint32)
        self._buffers = [np.empty(0, dtype) for dtype in (np.uint32, np.float32, np.uint16, np.float32)]

    def load_rows(self, fields: Mapping[int, FieldCells], row_count: int) -> None:
        """Convert a block of rows to the coarse basis. They have no ids in the fields that are absent."""
        nodes, arrays, capacities = self._hierarchy.nodes, self._arrays, dict[int | None, int]()
        for index in self._order:
            if capacity := len(fields.get(nodes[index].field, _NO_CELLS)[0]) + capacities.get(nodes[index].child, 0):
                capacities[index] = capacity
        regressions = [(i, item.field) for i, item in enumerate(self._hierarchy.regressions) if item.field in fields]
        if (capacity := sum(capacities.values()) + row_count * len(regressions) + 1) > len(self._buffers[0]):
            self._buffers = [np.empty(capacity, buffer.dtype) for buffer in self._buffers]
        self._bounds, count = np.empty((len(capacities) + len(regressions), row_count + 1), np.uint32), 0
        node_bounds = dict(zip(capacities, self._bounds, strict=False))
        for index in filter(node_bounds.__contains__, self._order):
            node, bounds = nodes[index], node_bounds[index]
            links = (arrays.links[index], node_bounds[node.child]) if node.child in node_bounds else (bounds[:0],) * 2
            cells, bounds[0] = fields.get(node.field, _NO_CELLS), count
            call_kernel("transform_rows", *cells, arrays.records[index], *links, bounds, *self._buffers)
            count = int(bounds[-1])
        for (index, field), bounds in zip(regressions, self._bounds[len(capacities) :], strict=True):
            bounds[:] = np.arange(count, count + row_count + 1, dtype=np.uint32)
            columns, entries = (buffer[count : count + row_count] for buffer in self._buffers[2:])
            columns[:] = self._hierarchy.column_count - len(arrays.regressions) + index
            call_kernel("regress_rows", *fields[field], arrays.regressions[index], entries)
            count += row_count

    def add_rows(self, first_row: int, factors: np.ndarray, panel: np.ndarray) -> None:
        """Add some of the loaded rows, times `factors`. `panel` has their dense columns, already multiplied."""
        layers, cells = (self._bounds, *self._buffers[2:]), self._products.ravel()
        call_kernel("accumulate_coarse_hessian", *layers, first_row, factors, panel, *self._scratch, cells)
        self._dense_products += np.dot(panel, panel.T)

    def add_sum(self, other: "CoarseHessianSum") -> "CoarseHessianSum":
        self._dense_products += other._dense_products
        self._products += other._products
        return self

    def pack_matrix(self) -> np.ndarray:
        """Return the upper triangle of the sum, row by row: the dense columns, then the coarse columns."""
        packed = np.empty(count_hessian_values(self._products.shape[1]))
        call_kernel("pack_products", self._dense_products, self._products, packed)
        return packed


def compute_basis_gram(
    hierarchy: Hierarchy, arrays: HierarchyArrays, sizes: list[int], thread_count: int
) -> np.ndarray:
    """Return the packed Gram matrix of the coarse columns, which is the coarse Hessian of one row for each id."""
    slots, ones = np.arange(_PENALTY_BLOCK_LENGTH, dtype=np.uint32), np.ones(_PENALTY_BLOCK_LENGTH)

    def sum_blocks(group: list[tuple[int, int]]) -> CoarseHessianSum:
        total = CoarseHessianSum(hierarchy, arrays, 0)
        for field, start in group:
            indices = np.arange(start, min(start + _PENALTY_BLOCK_LENGTH, sizes[field]), dtype=np.int32)
            total.load_rows({field: (slots[: len(indices)], *_NO_CELLS[1:3], indices)}, len(indices))
            total.add_rows(0, ones[: len(indices)], np.zeros((0, 0)))
        return total

    blocks = [(field, start) for field, size in enumerate(sizes) for start in range(0, size, _PENALTY_BLOCK_LENGTH)]
    group_count = min(8, sum(sizes) // (_PENALTY_BLOCK_LENGTH * _PENALTY_GROUP_BLOCK_COUNT) + 1)
    totals = map_in_threads(sum_blocks, (blocks[index::group_count] for index in range(group_count)), thread_count)
    return reduce(CoarseHessianSum.add_sum, totals).pack_matrix()
