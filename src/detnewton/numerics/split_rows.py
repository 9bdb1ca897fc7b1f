"""A split's rows in memory, and their loss and gradient.

A point is the raw coefficients, then the intercept. A split is cut into slices whose boundaries depend only on the
data. Threads process whole slices and the results are added in order, so they do not depend on the thread count.
"""

import copy
import math
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.moments import ColumnMoments, combine_moments
from detnewton.numerics.native import call_kernel, load_kernels
from detnewton.numerics.row_block import RowBlock, RowBlockBuilder, RowRoles
from detnewton.numerics.stored_columns import StoredColumns
from detnewton.numerics.summation import compute_exact_dot
from detnewton.numerics.tile_memory import TileMemory, round_to_pages
from detnewton.numerics.tiles import allocate_aligned

_SLICE_ROW_COUNT = 32_768
_MAX_NARROW_FEATURE_COUNT = 128
"""Up to this, slices are twice as long, because their time in the interpreter would be comparable to their kernels'."""
_SECTION_ROW_COUNT = 2**18
_CACHE_BYTES_PER_ROW = 32
_COPIED_ROW_COUNT, _COPIED_COLUMN_COUNT = 1024, 32
"""A block of this shape stays in the L2 cache while it is transposed."""


class SliceSums(NamedTuple):
    """Sums over a slice's training rows at one point, weighted by sample weight."""

    loss: float
    residual: float
    products: np.ndarray
    """Of the residual and each column less the block's shift."""
    margins: np.ndarray
    """Of every row, held-out ones included, in float32."""


class SegmentColumn(NamedTuple):
    """A column of the setting `segments`."""

    names: list[str]
    codes: np.ndarray
    """Each row's index in `names`, or their number if the row has another value."""


class Section(NamedTuple):
    """Consecutive slices whose sampled statistics are computed together, because they take hundreds of NumPy calls."""

    positions: range
    """In `SplitRows.slices`."""
    block: RowBlock


class RowSlice:
    """Remembers its results at the points of the last call, which the next round mostly asks for again."""

    def __init__(self, block: RowBlock) -> None:
        self.block = block
        self.corrections: np.ndarray | None = None
        """What the model in service adds to each row's margin at `RoundTask.current_point`."""
        self.weight_sum = float(block.weights.sum())
        self.selected_row_count = block.row_count
        self._evaluations: dict[bytes, SliceSums] = {}
        self.segment_columns: list[SegmentColumn] = []
        self.segment_offsets: np.ndarray | None = None
        """In a sample: what makes its sums by segment exact at the anchor."""
        self.id_blocks: list[IdBlock] = []

    @cached_property
    def max_click_weight(self) -> float:
        return 1.0 if self.block.has_impression_counts else float((self.block.weights * self.block.labels).max())

    def evaluate_points(self, points: list[np.ndarray]) -> list[SliceSums]:
        keys = [point.tobytes() for point in points]
        known = {key: self._evaluations[key] for key in keys if key in self._evaluations}
        if new_points := {key: point for key, point in zip(keys, points, strict=True) if key not in known}:
            known.update(zip(new_points, _evaluate_block(self.block, list(new_points.values())), strict=True))
        self._evaluations = known
        return [known[key] for key in keys]

    def measure_movement(self, sums: SliceSums, other: SliceSums) -> float:
        """Return the largest difference between a training row's margins at two points."""
        movement = np.zeros(1, np.float32)
        if sums is not other:
            call_kernel("measure_movement", sums.margins, other.margins, self.block.weights, movement.view(np.int32))
        return float(movement[0])


class SplitRows:
    absent_column: int | None = None
    """The first feature that the loader has set to 0 because a file lacks it."""

    _moments: ColumnMoments | None = None

    def __init__(self, blocks: list[RowBlock], feature_count: int, stored: StoredColumns | None = None) -> None:
        """With `stored`, there is one block, which is a view of its tiles."""
        self.stored, self._blocks, self._feature_count = stored, blocks, feature_count
        self.row_count = self.selected_row_count = sum(block.row_count for block in blocks)
        self.training_row_count = self.row_count - sum(len(block.held_out_rows) for block in blocks)
        self.held_out_weight_sum = math.fsum(block.held_out_weights.sum() for block in blocks)
        self.squared_weight_sum = math.fsum(block.sum_squared_weights() for block in blocks)
        self.has_impression_counts = any(block.has_impression_counts for block in blocks)
        slice_row_count = _SLICE_ROW_COUNT * (2 if feature_count <= _MAX_NARROW_FEATURE_COUNT else 1)
        self.slices: list[RowSlice] = []
        self.sections: list[Section] = []
        for block in blocks:
            parts = block.split_rows(slice_row_count)
            self.sections += _list_sections(block, parts, len(self.slices))
            self.slices += map(RowSlice, parts)
        tile_bytes = sum(round_to_pages(block.tiles.byte_count) for block in blocks)
        shared = (stored.block.weights, stored.block.offsets) if stored and stored.block is not blocks[0] else ()
        arrays = (array for block in blocks for array in (block.labels, block.weights, block.offsets))
        row_bytes = sum(array.nbytes for array in arrays if id(array) not in map(id, shared))
        self.byte_count = tile_bytes + row_bytes + _CACHE_BYTES_PER_ROW * self.row_count

    @property
    def moments(self) -> ColumnMoments:
        if self._moments is None:
            self._moments = combine_moments([block.compute_moments() for block in self._blocks], self._feature_count)
        return self._moments

    @property
    def has_moments(self) -> bool:
        return self._moments is not None

    def set_moments(self, builder: RowBlockBuilder) -> None:
        """Take those that `builder` has found while it stored the only block."""
        self._moments = combine_moments([builder.compute_moments()], self._feature_count)

    @property
    def own_byte_count(self) -> int:
        """The part of `byte_count` that other models' rows cannot share."""
        return self.byte_count - (self.stored.byte_count if self.stored else 0)

    def clone_rows(self) -> "SplitRows":
        """Return the same rows with caches of their own."""
        clone = copy.copy(self)
        clone.slices = list(map(copy.copy, self.slices))
        return clone

    @property
    def stored_row_count(self) -> int:
        """Of the selected rows. In a summary, it is less than `selected_row_count`."""
        return min(sum(part.block.row_count for part in self.slices), self.selected_row_count)

    def set_selection(self, is_selected: np.ndarray) -> None:
        """Call it once. The other rows have weight 0, and are not held out."""
        for part, values in self._divide_values(is_selected):
            part.selected_row_count = int(np.count_nonzero(values))
        self.selected_row_count = sum(part.selected_row_count for part in self.slices)
        self.training_row_count -= self.row_count - self.selected_row_count

    def add_segment_column(self, column: SegmentColumn) -> None:
        for part, codes in self._divide_values(column.codes):
            part.segment_columns.append(SegmentColumn(column.names, codes))
        self.byte_count += column.codes.nbytes

    def add_id_block(self, block: IdBlock) -> None:
        """Append the next id field. `block` has all rows of the split. `byte_count` excludes its dictionary."""
        start = 0
        for part in self.slices:
            part.id_blocks.append(block.slice_rows(start, start + part.block.row_count))
            start += part.block.row_count
        self.byte_count += block.byte_count

    def set_corrections(self, corrections: np.ndarray) -> None:
        for part, values in self._divide_values(corrections):
            part.corrections = values
        self.byte_count += corrections.nbytes

    def _divide_values(self, row_values: np.ndarray) -> list[tuple[RowSlice, np.ndarray]]:
        bounds = np.cumsum([part.block.row_count for part in self.slices])
        return list(zip(self.slices, np.split(row_values, bounds[:-1]), strict=True))


def _list_sections(block: RowBlock, parts: list[RowBlock], first_position: int) -> list[Section]:
    """`parts` cover `block`, and are the slices from `first_position` on."""
    step, sections = math.ceil(len(parts) / math.ceil(block.row_count / _SECTION_ROW_COUNT)), []
    for index in range(0, len(parts), step):
        members, start = parts[index : index + step], parts[index].first_row - block.first_row
        positions = range(first_position + index, first_position + index + len(members))
        sections.append(Section(positions, block.slice_rows(start, start + sum(part.row_count for part in members))))
    return sections


def _evaluate_block(block: RowBlock, points: list[np.ndarray]) -> list[SliceSums]:
    shifted_columns = np.append(np.flatnonzero(block.shifts), len(block.units))
    shifts = np.append(block.shifts, 1.0)[shifted_columns]
    stored_points = block.spread_coefficients(np.array(points))
    for stored, point in zip(stored_points, points, strict=True):
        # The intercept may cancel a large shift, and the model must be evaluated as it is written.
        stored[-1] = compute_exact_dot(point[shifted_columns], shifts)
    sums = np.zeros((len(points), stored_points.shape[1] + 1))
    margins = np.empty((len(points), len(block.weights)), np.float32)
    scratch = allocate_aligned((2, block.tiles.tile_row_count), np.float64)
    rows = block.tiles.descriptor, block.groups.positions, block.labels, block.weights, block.offsets
    call_kernel("accumulate_gradients", *rows, stored_points, scratch, sums, margins)
    return [
        SliceSums(row[-1], row[-2], block.collect_products(row), row_margins.copy() if len(points) > 1 else row_margins)
        for row, row_margins in zip(sums, margins, strict=True)
    ]


def build_split_rows(
    features: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray | None = None,
    offsets: np.ndarray | None = None,
    is_held_out: np.ndarray | None = None,
) -> SplitRows:
    """Build a split from `features` (row_count, feature_count) and `labels` in [0, 1] that are already in memory."""
    row_count, feature_count = features.shape
    if row_count == 0:
        return SplitRows([], feature_count)
    roles = RowRoles(
        labels=labels,
        weights=np.ones(row_count) if weights is None else weights,
        offsets=np.zeros(row_count) if offsets is None else offsets,
        is_held_out=np.zeros(row_count, bool) if is_held_out is None else is_held_out,
    )
    builder = RowBlockBuilder(0, feature_count, roles, TileMemory())
    dtype = np.float32 if features.dtype == np.float32 else np.float64
    for start in range(0, feature_count, _COPIED_COLUMN_COUNT):
        source = features[:, start : start + _COPIED_COLUMN_COUNT]
        columns = np.empty(source.shape, dtype, "F")
        for row in range(0, row_count, _COPIED_ROW_COUNT):
            columns[row : row + _COPIED_ROW_COUNT] = source[row : row + _COPIED_ROW_COUNT]
        builder.store_columns(range(start, start + source.shape[1]), list(columns.T))
    rows = SplitRows([builder.finish_block()], feature_count)
    rows.set_moments(builder)
    return rows


def warm_up_kernels() -> None:
    """Do a worker's one-time preparation. Processes forked afterwards inherit it."""
    limit_blas_threads()
    load_kernels()


@cache
def limit_blas_threads() -> None:
    """Make BLAS single-threaded for the whole process: slices are the unit of parallelism."""
    threadpool_limits(1, user_api="blas")
