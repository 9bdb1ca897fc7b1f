"""A slice's Hessian, from all of its rows or from a sample, and the leverages of those rows."""

import math
from collections.abc import Iterator
from contextlib import nullcontext
from functools import cache
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import CACHE_LINE_BYTES, COLUMN_GROUP_SIZE, ROW_GROUP_SIZE, SKETCH_GROUP_SIZE
from detnewton.numerics.linear_solver import solve_lower, solve_upper
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.native import call_kernel
from detnewton.numerics.panel_memory import PANEL_MEMORY, count_panel_rows
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.tiles import allocate_aligned, round_up

_KERNEL_PANEL_ROW_COUNT = 512
"""Their products are accumulated in float32, and panels in float64."""
_MIN_FLOAT32_FACTOR = 1e-50
"""Relative to the slice's largest. The square root of a smaller one would put subnormal values in a float32 panel."""
_RARE_ROW_COUNT = 200
"""A row that holds more than one part in this many of a column's variance on its worker is always in the sample."""
_THINNED_CURVATURE_SHARE = 0.2
_THINNING_RATE = 0.25
"""Thinning samples the rows of the lowest curvature, which are most rows if one label is rare, at this rate."""
_SKETCH_ROW_COUNT = 32
_SKETCH_SLACK = 20.0
"""A Gaussian sketch of 32 rows underestimates a squared norm by this factor with a probability below 1e-14."""


class SliceHessian(NamedTuple):
    matrix: np.ndarray
    """The sum over the rows, or an estimate of it. Only its lower triangle is valid."""
    surplus: np.ndarray | float
    """What thinning has added to `matrix` by increasing weights."""
    inflation: float
    """The largest factor by which `matrix - surplus` increases a row's weight."""
    leverages: np.ndarray
    """Those above the limit."""
    factors: np.ndarray
    """The weight times curvature with which each of those rows entered `matrix`."""


def compute_curvatures(margins: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """Return each row's weight times the second derivative of its loss."""
    curvatures = np.empty(len(weights))
    call_kernel("compute_curvatures", margins, weights, curvatures)
    return curvatures


@cache
def _draw_sketch(dimension: int) -> np.ndarray:
    if dimension <= _SKETCH_ROW_COUNT:
        return np.eye(dimension)
    scale = math.sqrt(_SKETCH_SLACK / _SKETCH_ROW_COUNT)
    return np.random.default_rng(0).normal(scale=scale, size=(_SKETCH_ROW_COUNT, dimension))


class HessianBuilder:
    """Rows are centred and scaled, with a final 1. With `transform`, they are then multiplied by it, in float64.

    A row's leverage is the squared norm of its solution for the lower triangular `factor`.
    Threads may call `compute_hessian` at once.
    """

    @np.errstate(over="ignore")
    def __init__(
        self,
        centers: np.ndarray,
        scales: np.ndarray,
        transform: np.ndarray | None,
        factor: np.ndarray,
        leverage_limit: float,
        sampling_rate: float,
        worker_row_count: int,
        is_thinned: bool = False,
    ) -> None:
        """`is_thinned` replaces `sampling_rate`. With an infinite `leverage_limit`, only `factor`'s shape matters."""
        self._centers, self._scales, self._transform = centers, scales, transform
        self._factor, self._leverage_limit, self._worker_row_count = factor, leverage_limit, worker_row_count
        self._is_thinned, self._sampling_rate = is_thinned, _THINNING_RATE if is_thinned else sampling_rate
        sketch = solve_upper(factor.T, _draw_sketch(len(factor)).T).T if leverage_limit < math.inf else factor[:0]
        shape = round_up(len(sketch), SKETCH_GROUP_SIZE), len(factor)
        self._sketch = np.zeros(shape, np.float32 if transform is None else np.float64)
        self._sketch[: len(sketch)] = sketch

    @np.errstate(over="ignore", invalid="ignore")
    def compute_hessian(self, block: RowBlock, margins: np.ndarray, moments: ColumnMoments) -> SliceHessian:
        """`moments` are those of the block's split."""
        curvatures = compute_curvatures(margins, block.weights)
        factors, inflation = self._sample_rows(block, curvatures, moments)
        unit = float(factors.max())
        is_used = factors > unit * _MIN_FLOAT32_FACTOR * (self._transform is None)
        is_candidate = np.zeros_like(is_used)

        def sum_rows(mask: np.ndarray) -> np.ndarray:
            rows = np.flatnonzero(mask)
            shares = factors[rows] / unit
            matrix, bounds = self._sum_products(block, rows, np.sqrt(shares))
            is_candidate[rows] = ~(bounds <= self._leverage_limit * shares)
            matrix *= unit
            return matrix

        surplus: np.ndarray | float = 0.0
        if self._is_thinned and inflation > 1:
            matrix, surplus = sum_rows(is_used & (factors == curvatures)), sum_rows(is_used & (factors > curvatures))
            matrix += surplus
            surplus *= 1 - 1 / inflation
            inflation = 1.0
        else:
            matrix = sum_rows(is_used)
        candidate_rows = np.flatnonzero(is_candidate)
        panels = self._gather_panels(block, candidate_rows, np.ones(len(candidate_rows)))
        with PANEL_MEMORY.reserve_panels(len(self._factor)) if len(candidate_rows) else nullcontext():
            leverages = np.hstack([[], *(np.square(solve_lower(self._factor, panel)).sum(axis=0) for panel in panels)])
        is_high = leverages > self._leverage_limit
        return SliceHessian(matrix, surplus, inflation, leverages[is_high], factors[candidate_rows[is_high]])

    @np.errstate(over="ignore", invalid="ignore")
    def sum_outer_products(self, block: RowBlock, factors: np.ndarray) -> np.ndarray:
        """Return the lower triangle of the sum of each row's outer product times its factor."""
        unit = float(factors.max())
        rows = np.flatnonzero(factors > unit * _MIN_FLOAT32_FACTOR * (self._transform is None))
        return np.asarray(unit * self._sum_products(block, rows, np.sqrt(factors[rows] / unit))[0])

    def _sum_products(self, block: RowBlock, rows: np.ndarray, factors: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        sum_products = self._sum_products_in_kernel if self._transform is None else self._sum_products_in_blas
        return sum_products(block, rows, factors)

    def _sample_rows(self, block: RowBlock, factors: np.ndarray, moments: ColumnMoments) -> tuple[np.ndarray, float]:
        """Keep the rows of high curvature or leverage, and evenly spaced tiles of the rest.

        Return the new factors, and the inflation of those tiles.
        Whole tiles keep the memory traffic in proportion to the sample. The inflation preserves the total curvature,
        whose noise would otherwise be multiplied by the dimension in the log-determinant.
        """
        if self._sampling_rate >= 1:
            return factors, 1.0
        is_kept = factors > 4 * factors.mean() / self._sampling_rate
        if self._is_thinned:
            ordered = np.sort(factors)
            is_kept = factors >= ordered[ordered.cumsum().searchsorted(_THINNED_CURVATURE_SHARE * ordered.sum())]
        limits = np.sqrt(moments.variances * (self._worker_row_count / _RARE_ROW_COUNT))
        columns = np.flatnonzero(np.maximum(moments.maxima - moments.means, moments.means - moments.minima) > limits)
        bounds = ((moments.means - block.shifts + [-limits, limits]) / block.units).take(columns, 1)
        call_kernel("mark_extreme_rows", block.tiles.descriptor, block.positions[columns], bounds, is_kept)
        tile_count, tile_row_count = block.tiles.tile_count, block.tiles.tile_row_count
        is_tile_sampled = np.diff(np.ceil(np.arange(tile_count + 1) * self._sampling_rate)) > 0
        others = (factors * ~is_kept).reshape(tile_count, tile_row_count)
        tile_totals = others.sum(axis=1)
        total, sampled_total = tile_totals.sum(), tile_totals.sum(where=is_tile_sampled)
        if total >= 2 * sampled_total / self._sampling_rate:
            return factors, 1.0  # The sample misses the curvature, so the block is used whole.
        inflation = float(total / sampled_total)
        others *= inflation * is_tile_sampled[:, None]
        return np.where(is_kept, factors, others.ravel()), inflation

    def _sum_products_in_kernel(
        self, block: RowBlock, rows: np.ndarray, factors: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the sum of the outer products of `rows` times `factors`, and the squared norms of their sketches."""
        dimension = len(self._factor)
        column_count = round_up(dimension, COLUMN_GROUP_SIZE)
        # An odd number of cache lines in a column spreads the columns over the cache's sets.
        row_count = round_up(min(len(rows) + 1, _KERNEL_PANEL_ROW_COUNT), ROW_GROUP_SIZE) + CACHE_LINE_BYTES // 4
        scratch = allocate_aligned((column_count, row_count), np.float32), np.zeros((1, row_count))
        lower, bounds = allocate_aligned((column_count, column_count), np.float64), np.empty(len(rows))
        basis_map = block.compute_basis_map(self._centers, self._scales)
        selection = block.tiles.descriptor, block.positions, rows, factors
        call_kernel("accumulate_hessian", *selection, *basis_map, self._sketch, *scratch, lower, bounds)
        return lower[:dimension, :dimension], bounds

    def _sum_products_in_blas(
        self, block: RowBlock, rows: np.ndarray, factors: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        matrix, bounds = np.zeros(self._factor.shape), [np.zeros(0)]
        with PANEL_MEMORY.reserve_panels(len(self._factor)):
            for panel in self._gather_panels(block, rows, factors):
                matrix += panel @ panel.T  # NumPy calls syrk for this form, and releases the GIL.
                bounds.append(np.square(self._sketch @ panel).sum(axis=0))
        return matrix, np.hstack(bounds)

    def _gather_panels(self, block: RowBlock, rows: np.ndarray, factors: np.ndarray) -> Iterator[np.ndarray]:
        """Yield float64 matrices whose columns are `rows` in the basis, times `factors`."""
        basis_map, row_count = block.compute_basis_map(self._centers, self._scales), count_panel_rows(len(self._factor))
        for start in range(0, len(rows), row_count):
            selection = rows[start : start + row_count], factors[start : start + row_count]
            panel = block.gather_panel(*selection, basis_map, has_errors=self._transform is not None)
            yield panel if self._transform is None else self._transform @ panel
