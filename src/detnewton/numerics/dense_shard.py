"""The in-memory implementation of `ShardData`.

A shard is cut into slices whose boundaries depend only on the data. Threads process whole slices, and the results
are added in slice order, so every result is bitwise independent of the thread count.
"""

import math
import threading
from collections.abc import Callable, Iterator
from functools import cache

import numpy as np
from threadpoolctl import threadpool_limits

from detnewton.numerics.moments import combine_moments
from detnewton.numerics.native import call_kernel, load_kernels
from detnewton.numerics.parallel import Result, map_in_threads
from detnewton.numerics.row_block import RowBlock, RowBlockBuilder, allocate_aligned
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.tile_memory import TileMemory

_SLICE_ROW_COUNT = 32_768
_PANEL_ROW_COUNT = 4112
"""Rows in one BLAS call. Their products are accumulated in the panel's precision, and panels in float64."""
_VALIDATION_ROW_COUNT = 65_536
_MINIMUM_CURVATURE = 1e-60
"""Smaller relative curvatures count as zero: their square roots would put subnormal values in a float32 panel."""


class DenseShard:
    """Implements `ShardData`, where the methods are documented."""

    def __init__(self, builders: list[RowBlockBuilder], feature_count: int, thread_count: int) -> None:
        limit_blas_threads()
        blocks = list(map_in_threads(RowBlockBuilder.finish_block, builders, min(thread_count, len(builders))))
        self.moments = combine_moments([builder.compute_moments() for builder in builders], feature_count)
        self.row_count = sum(block.row_count for block in blocks)
        self.training_row_count = self.row_count - sum(len(block.held_out_rows) for block in blocks)
        self.held_out_weight_sum = math.fsum(block.held_out_weights.sum() for block in blocks)
        self._dimension = feature_count + 1
        self._slices = [part for block in blocks for part in block.split_rows(_SLICE_ROW_COUNT)]
        self._thread_count = min(thread_count, len(self._slices))

    def compute_gradients(
        self, centers: np.ndarray, scales: np.ndarray, points: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        sums = np.zeros((len(points), self._dimension + 1))
        if self.moments.weight_sum > 0:
            for part in self._map_slices(lambda block: _sum_gradients(block, centers, scales, points)):
                sums += part
            sums /= self.moments.weight_sum
        return sums[:, -1].copy(), sums[:, :-1].copy()

    def compute_hessian(
        self,
        centers: np.ndarray,
        scales: np.ndarray,
        point: np.ndarray,
        *,
        sampling_rate: float,
        seed: int,
        use_float64: bool,
    ) -> np.ndarray:
        hessian = np.zeros((self._dimension, self._dimension))
        if self.moments.weight_sum == 0:
            return hessian
        dtype = np.float64 if use_float64 else np.float32
        reader = _PanelReader(centers, scales, dtype)

        def sum_products(block: RowBlock) -> np.ndarray:
            is_sampled = sample_rows(block.first_row, block.row_count, sampling_rate, seed)
            sampled_rows = np.flatnonzero(is_sampled & (block.weights[: block.row_count] > 0))
            total = np.zeros_like(hessian)
            for rows, panel in reader.gather_panels(block, sampled_rows):
                panel *= np.sqrt(self._convert_to_curvatures(block, rows, point.astype(dtype) @ panel)).astype(dtype)
                total += panel @ panel.T  # NumPy calls syrk for this form, and releases the GIL.
            return total

        for part in self._map_slices(sum_products):
            hessian += part
        return hessian / min(sampling_rate, 1.0)

    def compute_curvatures(self, centers: np.ndarray, scales: np.ndarray, point: np.ndarray) -> np.ndarray:
        def compute_slice(block: RowBlock) -> np.ndarray:
            multipliers, addends = block.compute_basis_map(centers, scales)
            rows = np.flatnonzero(block.weights)
            with np.errstate(over="ignore", invalid="ignore"):  # Rows of weight 0 may be far out of scale.
                products = (point[:-1] * multipliers).astype(np.float32) @ block.tiles[:, : len(multipliers)]
            margins = products.ravel()[rows] + (point[-1] + point[:-1] @ addends)
            curvatures = np.zeros(block.row_count)
            curvatures[rows] = self._convert_to_curvatures(block, rows, margins)
            return curvatures

        return np.concatenate([np.zeros(0), *self._map_slices(compute_slice)])

    def sum_outer_products(self, centers: np.ndarray, scales: np.ndarray, factors: np.ndarray) -> np.ndarray:
        reader, zeros = _PanelReader(centers, scales, np.float32), np.zeros((self._dimension, self._dimension))

        def sum_slice(block: RowBlock) -> np.ndarray:
            block_factors, total = factors[block.first_row : block.first_row + block.row_count], zeros.copy()
            rows = np.flatnonzero(block_factors)
            for _, panel in reader.gather_panels(block, rows, np.sqrt(block_factors[rows])):
                total += panel @ panel.T
            return total

        return sum(self._map_slices(sum_slice), zeros)

    def compute_validation_margins(
        self, centers: np.ndarray, scales: np.ndarray, points: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        reader = _PanelReader(centers, scales, np.float64)

        def score_rows(block: RowBlock) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
            rows, weights = self._select_validation_rows(block)
            rows, weights = rows[weights > 0], weights[weights > 0]
            products = [points @ panel for _, panel in reader.gather_panels(block, rows)]
            margins = np.hstack([np.zeros((len(points), 0)), *products]) + block.offsets[rows]
            return margins, block.labels[rows], weights

        empty = (np.zeros((len(points), 0)), np.zeros(0), np.zeros(0))
        margins, labels, weights = map(np.hstack, zip(empty, *self._map_slices(score_rows), strict=True))
        return margins, labels, weights

    def _convert_to_curvatures(self, block: RowBlock, rows: np.ndarray, margins: np.ndarray) -> np.ndarray:
        """`margins` exclude the offsets."""
        exponentials = np.exp(-np.abs(margins + block.offsets[rows]))
        curvatures = block.weights[rows] / self.moments.weight_sum * exponentials / (1 + exponentials) ** 2
        return np.asarray(curvatures * (curvatures > _MINIMUM_CURVATURE))

    def _select_validation_rows(self, block: RowBlock) -> tuple[np.ndarray, np.ndarray]:
        if self.training_row_count < self.row_count:
            return block.held_out_rows, block.held_out_weights
        stride = math.ceil(self.row_count / _VALIDATION_ROW_COUNT)
        rows = np.arange(-block.first_row % stride, block.row_count, stride)
        return rows, block.weights[rows]

    def _map_slices(self, function: Callable[[RowBlock], Result]) -> Iterator[Result]:
        return map_in_threads(function, self._slices, self._thread_count)


def _sum_gradients(block: RowBlock, centers: np.ndarray, scales: np.ndarray, points: np.ndarray) -> np.ndarray:
    """Return the block's weighted sums for each point: the gradient, then the loss."""
    multipliers, addends = block.compute_basis_map(centers, scales)
    _, column_count, tile_row_count = block.tiles.shape
    features, errors = slice(len(multipliers)), slice(column_count, column_count + len(block.error_columns))
    pairs = np.zeros((math.ceil(len(points) / 2), 2, column_count + block.error_tiles.shape[1] + 1))
    stored_points = pairs.reshape(-1, pairs.shape[2])[: len(points)]
    stored_points[:, features] = points[:, :-1] * multipliers
    stored_points[:, errors] = stored_points[:, block.error_columns]
    stored_points[:, -1] = points[:, -1] + (points[:, :-1] * addends).sum(axis=1)
    pair_sums = np.zeros((len(pairs), 2, pairs.shape[2] + 1))
    scratch = allocate_aligned((2, tile_row_count), np.float64)
    rows = block.tiles, block.error_tiles, block.labels, block.weights, block.offsets
    call_kernel("accumulate_gradients", *rows, pairs, scratch, pair_sums)
    sums = pair_sums.reshape(-1, pair_sums.shape[2])[: len(points)]
    sums[:, block.error_columns] += sums[:, errors]
    return np.hstack([sums[:, features] * multipliers + sums[:, -2:-1] * addends, sums[:, -2:]])


class _PanelReader(threading.local):
    """Copies rows into a panel whose columns are those rows in the basis, with a final 1. Each thread reuses one."""

    def __init__(self, centers: np.ndarray, scales: np.ndarray, dtype: type) -> None:
        self._basis = centers, scales
        self._memory: np.ndarray = np.empty(0, dtype)

    def gather_panels(
        self, block: RowBlock, rows: np.ndarray, factors: np.ndarray | None = None
    ) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield (rows, panel), with row `rows[k]` multiplied by `factors[k]`. A panel is valid until the next one."""
        factors = np.ones(len(rows)) if factors is None else factors
        multipliers, addends = block.compute_basis_map(*self._basis)
        for start in range(0, len(rows), _PANEL_ROW_COUNT):
            panel_rows, panel_factors = (array[start : start + _PANEL_ROW_COUNT] for array in (rows, factors))
            panel = self._reserve_panel(len(multipliers) + 1, len(panel_rows))
            call_kernel("gather_rows", block.tiles, panel_rows, panel_factors, multipliers, addends, panel)
            if panel.dtype == np.float64 and len(columns := block.error_columns):
                errors = np.empty((len(columns), len(panel_rows)))
                error_map = multipliers[columns], np.zeros(len(columns))
                call_kernel("gather_rows", block.error_tiles, panel_rows, panel_factors, *error_map, errors)
                panel[columns] += errors
            panel[-1] = panel_factors
            yield panel_rows, panel

    def _reserve_panel(self, dimension: int, row_count: int) -> np.ndarray:
        if len(self._memory) < dimension * row_count:
            self._memory = np.empty(dimension * row_count, self._memory.dtype)
        return self._memory[: dimension * row_count].reshape(dimension, row_count)


def build_dense_shard(
    features: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray | None = None,
    offsets: np.ndarray | None = None,
    is_held_out: np.ndarray | None = None,
    thread_count: int = 1,
) -> DenseShard:
    """Build a shard from `features` (row_count, feature_count) and 0/1 `labels` that are already in memory."""
    row_count, feature_count = features.shape
    if row_count == 0:
        return DenseShard([], feature_count, thread_count)
    builder = RowBlockBuilder(
        first_row=0,
        feature_count=feature_count,
        labels=labels,
        weights=np.ones(row_count) if weights is None else weights,
        offsets=np.zeros(row_count) if offsets is None else offsets,
        is_held_out=np.zeros(row_count, bool) if is_held_out is None else is_held_out,
        memory=TileMemory(),
    )
    dtype = np.float32 if features.dtype == np.float32 else np.float64
    for column in range(feature_count):
        builder.store_column(column, np.ascontiguousarray(features[:, column], dtype))
    return DenseShard([builder], feature_count, thread_count)


def warm_up_kernels() -> None:
    """Do a worker's one-time preparation. Processes forked afterwards inherit it."""
    limit_blas_threads()
    load_kernels()


@cache
def limit_blas_threads() -> None:
    """Make BLAS single-threaded for the whole process: slices are the unit of parallelism."""
    threadpool_limits(1, user_api="blas")
