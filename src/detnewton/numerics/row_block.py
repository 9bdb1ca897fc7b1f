"""Consecutive rows of a file, stored as float32 column-major tiles."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.layout import (
    CACHE_LINE_BYTES,
    COLUMN_GROUP_SIZE,
    ROW_GROUP_SIZE,
    Statistic,
)
from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.numerics.metrics import split_by_class
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.native import call_kernel
from detnewton.numerics.tile_memory import TileMemory

_TILE_BYTES = 250 * 1024
_MAX_TILE_ROW_COUNT = 256
_SHIFT_SAMPLE_SIZE = 31


class InvalidValueError(ValueError):
    """A column has a cell that is not finite or exceeds `MAX_MAGNITUDE`."""


class RowRoles(NamedTuple):
    """What a model takes from each row beside its features."""

    labels: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray
    is_held_out: np.ndarray


@dataclass(frozen=True)
class RowBlock:
    """The raw value of a cell is `shifts[j] + units[j] * (tiles[t, positions[j], i] + any stored rounding error)`.

    Without the errors, exactly collinear columns would be only nearly so, and the optimizer would fit the difference.
    Row arrays are padded to whole tiles. The tiles may also have the columns of other models.
    """

    first_row: int
    row_count: int
    tiles: np.ndarray
    error_tiles: np.ndarray
    """At `error_positions[k]`, it holds the rounding errors of column `error_columns[k]`."""
    error_columns: np.ndarray
    positions: np.ndarray
    error_positions: np.ndarray
    shifts: np.ndarray
    units: np.ndarray
    labels: np.ndarray
    """uint8, or float64 if there is a click rate among them."""
    weights: np.ndarray
    """Training weights: zero for held-out rows and for padding."""
    offsets: np.ndarray
    held_out_rows: np.ndarray
    held_out_weights: np.ndarray
    sampling_rates: np.ndarray | None = None
    """Set in a sample. It had each row with the probability `min(1, rate)`, by which the weights are divided."""
    has_impression_counts: bool = False
    """The file's weights count independent impressions. Otherwise a row is one weighted observation of each class."""

    def get_multiplicities(self, rows: np.ndarray) -> np.ndarray:
        """Return the number of the file's rows that each of `rows` stands for."""
        rates = np.ones(len(rows)) if self.sampling_rates is None else self.sampling_rates[rows].astype(np.float64)
        return np.asarray(1 / np.where((rates > 0) & (rates < 1), rates, 1.0))

    def sum_click_weights(self) -> float:
        rows = np.flatnonzero(self.labels)
        return float((self.weights[rows] * self.labels[rows]).sum())

    def sum_squared_weights(self) -> float:
        """A row with a click rate counts as a click and a non-click that share its weight."""
        if self.labels.dtype == np.uint8:
            return float(self.weights @ self.weights)
        return float(np.square(split_by_class(self.labels, self.weights)).sum())

    def split_rows(self, target_row_count: int) -> list["RowBlock"]:
        """Return views of nearly equal size that cover the block."""
        tile_count = len(self.tiles)
        step = math.ceil(tile_count / math.ceil(self.row_count / target_row_count))
        return [self._slice_tiles(start, start + step) for start in range(0, tile_count, step)]

    def _slice_tiles(self, start_tile: int, stop_tile: int) -> "RowBlock":
        start, stop = start_tile * self.tiles.shape[2], stop_tile * self.tiles.shape[2]
        held_out = slice(*np.searchsorted(self.held_out_rows, [start, stop]))
        return replace(
            self,
            first_row=self.first_row + start,
            row_count=min(stop, self.row_count) - start,
            tiles=self.tiles[start_tile:stop_tile],
            error_tiles=self.error_tiles[start_tile:stop_tile],
            labels=self.labels[start:stop],
            weights=self.weights[start:stop],
            offsets=self.offsets[start:stop],
            held_out_rows=self.held_out_rows[held_out] - start,
            held_out_weights=self.held_out_weights[held_out],
        )

    def take_rows(self, rows: np.ndarray, weights: np.ndarray) -> "RowBlock":
        """Return a copy of the training rows at `rows`, with new `weights`, as one tile that kernels cannot read."""
        tile_indices, positions = np.divmod(rows, self.tiles.shape[2])
        return replace(
            self,
            row_count=len(rows),
            tiles=self.tiles[tile_indices, :, positions].T.take(self.positions, 0)[None],
            error_tiles=self.error_tiles[tile_indices, :, positions].T.take(self.error_positions, 0)[None],
            positions=np.arange(len(self.positions)),
            error_positions=np.arange(len(self.error_positions)),
            labels=self.labels[rows],
            weights=weights,
            offsets=self.offsets[rows],
            held_out_rows=self.held_out_rows[:0],
            held_out_weights=self.held_out_weights[:0],
        )

    def select_columns(self, columns: np.ndarray) -> "RowBlock":
        """Return a view that has only the distinct `columns`, in their order."""
        error_positions = self.expand_error_positions()[columns]
        return replace(
            self,
            positions=self.positions[columns],
            error_columns=np.flatnonzero(error_positions >= 0),
            error_positions=error_positions[error_positions >= 0],
            shifts=self.shifts[columns],
            units=self.units[columns],
        )

    def replace_roles(self, roles: RowRoles) -> "RowBlock":
        """Return a view with other labels, weights and offsets. It keeps those arrays that are equal."""
        padded_count, held_out_rows = self.tiles.shape[0] * self.tiles.shape[2], np.flatnonzero(roles.is_held_out)
        weights, offsets = (pad_rows(values, padded_count, np.float64) for values in (roles.weights, roles.offsets))
        weights[held_out_rows] = 0
        return replace(
            self,
            labels=pad_labels(roles.labels, padded_count),
            weights=self.weights if np.array_equal(weights, self.weights) else weights,
            offsets=self.offsets if np.array_equal(offsets, self.offsets) else offsets,
            held_out_rows=held_out_rows,
            held_out_weights=roles.weights[held_out_rows].astype(np.float64),
            has_impression_counts=_has_impression_counts(roles.labels, roles.weights),
        )

    def expand_error_positions(self) -> np.ndarray:
        """Return each column's position in `error_tiles`, or -1."""
        positions = np.full(len(self.positions), -1)
        positions[self.error_columns] = self.error_positions
        return positions

    def get_cells(self, rows: np.ndarray) -> np.ndarray:
        """Return the stored cells of `rows`, by row and column."""
        tile_indices, row_indices = np.divmod(rows, self.tiles.shape[2])
        return np.asarray(self.tiles[tile_indices, :, row_indices].take(self.positions, 1))

    def get_column(self, column: int) -> np.ndarray:
        """Return the stored cells of the padded rows."""
        return self.tiles[:, self.positions[column]].ravel()

    def spread_coefficients(self, coefficients: np.ndarray, output: np.ndarray) -> None:
        """Write the coefficient of each used column of `tiles`, and then of `error_tiles`, to the zeros `output`."""
        output[self.positions] = stored = coefficients * self.units
        output[self.tiles.shape[1] + self.error_positions] = stored[self.error_columns]

    def collect_products(self, sums: np.ndarray) -> np.ndarray:
        """Return each column's raw total of `sums`, which are laid out as by `spread_coefficients`."""
        products = sums[self.positions]
        products[self.error_columns] += sums[self.tiles.shape[1] + self.error_positions]
        return np.asarray(products * self.units)

    def gather_panel(
        self, rows: np.ndarray, factors: np.ndarray, basis_map: tuple[np.ndarray, np.ndarray], has_errors: bool = True
    ) -> np.ndarray:
        """Return the increasing `rows` in a basis, with a final 1, times `factors`, as a float64 matrix's columns."""
        panel = np.empty((len(self.positions) + 1, len(factors)))
        call_kernel("gather_rows", self.tiles, self.positions, rows, factors, *basis_map, panel)
        panel[-1] = factors
        if has_errors and len(columns := self.error_columns):
            errors, error_map = np.empty((len(columns), len(rows))), (basis_map[0][columns], np.zeros(len(columns)))
            call_kernel("gather_rows", self.error_tiles, self.error_positions, rows, factors, *error_map, errors)
            panel[columns] += errors
        return panel

    def compute_moments(self) -> ColumnMoments:
        """Take a pass over the tiles."""
        statistics = np.zeros((len(self.positions), len(Statistic)))
        statistics[:, [Statistic.MINIMUM, Statistic.MAXIMUM]] = np.inf, -np.inf
        tiles = self.tiles, self.positions, self.error_tiles, self.expand_error_positions()
        no_errors = np.zeros(self.tiles.shape[2], np.float32)
        call_kernel("summarize_columns", *tiles, no_errors, self.weights, self.weights * self.labels, statistics)
        statistics *= self.units[:, None]
        statistics[:, Statistic.SQUARE_TOTAL] *= self.units
        statistics[:, [Statistic.SHIFT, Statistic.MINIMUM, Statistic.MAXIMUM]] += self.shifts[:, None]
        return _convert_to_moments(self, statistics)

    def restore_column(self, column: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the raw values of the padded rows, and the resolution with which their rounding errors are stored."""
        values = self.get_column(column).astype(np.float64)
        resolutions = np.zeros_like(values)
        for position in self.error_positions[self.error_columns == column]:
            errors = self.error_tiles[:, position].ravel()
            values += errors
            resolutions += np.spacing(np.abs(errors)) * (errors != 0)
        return self.shifts[column] + self.units[column] * values, self.units[column] * resolutions

    def compute_basis_map(self, centers: np.ndarray, scales: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return (multipliers, addends) such that `(raw - centers) / scales = multipliers * stored + addends`."""
        return self.units / scales, (self.shifts - centers) / scales


class RowBlockBuilder:
    """Fills a non-empty block with a few columns at a time. Different threads may store different columns."""

    def __init__(self, first_row: int, feature_count: int, roles: RowRoles, memory: TileMemory) -> None:
        labels, empty = roles.labels, np.zeros(0, np.int64)
        tiles = memory.allocate_tiles(_choose_tile_shape(len(labels), feature_count))
        self._block = RowBlock(
            first_row=first_row,
            row_count=len(labels),
            tiles=tiles,
            error_tiles=tiles[:, :0],
            error_columns=empty,
            positions=np.arange(feature_count),
            error_positions=empty,
            shifts=np.zeros(feature_count),
            units=np.ones(feature_count),
            labels=empty,
            weights=empty,
            offsets=empty,
            held_out_rows=empty,
            held_out_weights=empty,
        ).replace_roles(roles)
        training_rows = np.flatnonzero(self._block.weights)
        self._sample_rows = training_rows[:: len(training_rows) // _SHIFT_SAMPLE_SIZE + 1].copy()
        self._click_rows = np.flatnonzero(labels)
        weights = self._block.weights
        self._click_weights = weights[self._click_rows] * self._block.labels[self._click_rows]
        self._column_weights = weights[:1] if weights[: len(labels)].min() == weights.max() > 0 else weights
        self._memory = memory
        self._errors: dict[int, np.ndarray] = {}
        self._statistics = np.zeros((feature_count, len(Statistic)))

    def store_columns(self, columns: Sequence[int], arrays: Sequence[np.ndarray]) -> None:
        """Store contiguous float32 or float64 `arrays`; raise `InvalidValueError` if a value is out of range."""
        block, sources = self._block, []
        for column, values in zip(columns, arrays, strict=True):
            if values.shape != (block.row_count,) or values.dtype.char not in "fd" or not values.flags.c_contiguous:
                raise ValueError(f"column {column} has shape {values.shape}, expected {block.row_count} floats")
            sources.append((values.ctypes.data, values.itemsize, column))
        if self.store_addresses(np.array(sources)):
            raise InvalidValueError(f"a value in columns {columns} is not finite or exceeds {MAX_MAGNITUDE}")

    def store_addresses(self, sources: np.ndarray) -> list[int]:
        """Each row of `sources` has the address of a column's floats, their item size, and the column.

        Return the columns that have a value out of range. They must be stored again.
        """
        block, columns = self._block, sources[:, 2]
        errors = _allocate_errors(len(sources), len(block.weights))
        bounds, scratch = np.array([block.first_row, block.row_count]), np.empty(_MAX_TILE_ROW_COUNT)
        rows = self._sample_rows, self._click_rows, self._click_weights, self._column_weights
        for item_size in set(sources[:, 1].tolist()):
            outputs = block.tiles, errors, self._statistics
            call_kernel("store_columns", sources, bounds, *rows, scratch, *outputs, np.empty(0, f"f{item_size}"))
        statistics = self._statistics[columns]
        is_valid = statistics[:, Statistic.MAGNITUDE] <= MAX_MAGNITUDE
        if len(inexact := np.flatnonzero(statistics[:, Statistic.ERROR_COUNT] * is_valid)):
            if len(inexact) < len(errors):
                errors = errors.take(inexact, 0, _allocate_errors(len(inexact), len(block.weights)), "clip")
            errors[:, block.row_count :] = 0
            self._errors.update(zip(columns[inexact].tolist(), errors, strict=True))
        return list(map(int, columns[~is_valid]))

    def finish_block(self) -> RowBlock:
        """Zero the padding and return the complete block. Call it once, after every column is stored."""
        columns = sorted(self._errors)
        tile_count, _, tile_row_count = self._block.tiles.shape
        self._block.tiles[:, len(self._block.shifts) :] = 0
        column_count = round_up(len(columns), COLUMN_GROUP_SIZE)
        shape = tile_count, column_count, tile_row_count
        error_tiles = self._memory.allocate_tiles(shape) if columns else np.empty(shape, np.float32)
        error_tiles[:, len(columns) :] = 0
        for index, column in enumerate(columns):
            error_tiles[:, index] = self._errors.pop(column).reshape(tile_count, tile_row_count)
        shifts, units = self._statistics.T[[Statistic.SHIFT, Statistic.UNIT]]
        block = replace(self._block, error_columns=np.array(columns, np.int64), error_positions=np.arange(len(columns)))
        return replace(block, error_tiles=error_tiles, shifts=shifts, units=units)

    def list_private_columns(self) -> list[int]:
        """Return the columns whose stored cells may be wrong for a model with other weights."""
        return list(map(int, np.flatnonzero(self._statistics[:, Statistic.IS_PRIVATE])))

    def get_column_hashes(self) -> np.ndarray:
        """Return `hash_values` of each stored column."""
        return self._statistics[:, Statistic.HASH_BITS].view(np.uint64)

    def compute_moments(self) -> ColumnMoments:
        """Return the block's moments. Call it after every column is stored."""
        return _convert_to_moments(self._block, self._statistics)


def _convert_to_moments(block: RowBlock, statistics: np.ndarray) -> ColumnMoments:
    weight_sum, click_weight_sum = float(block.weights.sum()), block.sum_click_weights()
    selected = [Statistic.SHIFT, Statistic.TOTAL, Statistic.SQUARE_TOTAL, Statistic.CLICK_TOTAL]
    shifts, totals, square_totals, click_totals = statistics.T[selected]
    divisor = weight_sum or 1.0
    return ColumnMoments(
        weight_sum=weight_sum,
        click_weight_sum=click_weight_sum,
        offset_mean=float((block.weights * block.offsets).sum()) / divisor,
        means=shifts + totals / divisor,
        variances=np.maximum(square_totals / divisor - (totals / divisor) ** 2, 0.0),
        click_means=shifts + click_totals / (click_weight_sum or 1.0),
        minima=statistics[:, Statistic.MINIMUM],
        maxima=statistics[:, Statistic.MAXIMUM],
    )


def hash_values(values: np.ndarray, first_row: int) -> np.uint64:
    """Return the sum of XXH3's accumulation step over the cells, each keyed by its row. It detects accidents only.

    The hashes of consecutive ranges add up to that of their union, so it does not depend on the division into blocks.
    """
    statistics = np.zeros(len(Statistic))
    call_kernel("summarize_values", np.ascontiguousarray(values, np.float64), first_row, statistics)
    return np.uint64(statistics.view(np.uint64)[Statistic.HASH_BITS])


def _choose_tile_shape(row_count: int, feature_count: int) -> tuple[int, int, int]:
    """Return the shape of tiles of which two fit the L2 cache."""
    column_count = round_up(max(feature_count, 1), COLUMN_GROUP_SIZE)
    tile_row_count = min(
        round_up(_TILE_BYTES // (4 * column_count), ROW_GROUP_SIZE),
        round_up(row_count, ROW_GROUP_SIZE),
        _MAX_TILE_ROW_COUNT,
    )
    return math.ceil(row_count / tile_row_count), column_count, tile_row_count


def allocate_aligned(shape: tuple[int, ...], dtype: type) -> np.ndarray:
    """Return zeros that start at a cache line boundary."""
    byte_count = np.dtype(dtype).itemsize * math.prod(shape)
    memory = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -memory.ctypes.data % CACHE_LINE_BYTES
    return memory[start : start + byte_count].view(dtype).reshape(shape)


def _allocate_errors(column_count: int, row_count: int) -> np.ndarray:
    return allocate_buffer(4 * column_count * row_count).view(np.float32).reshape(column_count, row_count)


def pad_rows(values: np.ndarray, padded_count: int, dtype: type) -> np.ndarray:
    padded: np.ndarray = np.zeros(padded_count, dtype)
    padded[: len(values)] = values
    return padded


def _has_impression_counts(labels: np.ndarray, weights: np.ndarray) -> bool:
    """Return whether there are click rates, and each rounds to at least one click and one non-click of its weight.

    Weights with a common factor may be the counts of a sample, multiplied by the inverse of its rate.
    """
    if labels.dtype.kind != "f" or not (is_rate := (labels > 0) & (labels < 1) & (weights > 0)).any():
        return False
    counts = np.minimum(weights, 2.0**53).astype(np.int64)
    has_counts = (counts == weights).all() and np.gcd.reduce(counts) == 1
    return bool(has_counts and split_by_class(labels, weights)[:, is_rate].min() > 0.5)


def pad_labels(labels: np.ndarray, padded_count: int) -> np.ndarray:
    has_rates = labels.dtype.kind == "f" and bool(((labels > 0) & (labels < 1)).any())
    return pad_rows(labels, padded_count, np.float64 if has_rates else np.uint8)


def round_up(value: int, multiple: int) -> int:
    return math.ceil(value / multiple) * multiple
