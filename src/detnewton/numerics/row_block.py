"""Consecutive rows of a file, stored as column-major tiles."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import (
    BuilderField,
    Statistic,
    TileField,
    ValueType,
)
from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.numerics.metrics import split_by_class
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.native import call_kernel
from detnewton.numerics.tile_memory import TileMemory
from detnewton.numerics.tiles import ColumnGroups, Tiles, copy_rows, group_columns, plan_panels

_SHIFT_SAMPLE_SIZE = 31
_VALUE_TYPES = {np.dtype(value_type.name.lower()): value_type for value_type in ValueType}


class InvalidValueError(ValueError):
    """A column has a cell that is not finite or exceeds `MAX_MAGNITUDE`."""


class TilesFullError(Exception):
    """The columns need more slots than `SlotBudget.max_count`."""


class SlotBudget(NamedTuple):
    """How many slots the columns of a block take, which is known exactly only once they are stored."""

    expected_count: int
    max_count: int | None = None
    """Set if no more memory is reserved than for this count."""


class RowRoles(NamedTuple):
    """What a model takes from each row beside its features."""

    labels: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray
    is_held_out: np.ndarray


@dataclass(frozen=True)
class RowBlock:
    """The raw value of a cell is `shifts[j] + units[j] * (the cell at positions[j] + any stored rounding error)`.

    Without the errors, exactly collinear columns would be only nearly so, and the optimizer would fit the difference.
    Row arrays are padded to whole tiles. The tiles may also have the columns of other models.
    """

    first_row: int
    row_count: int
    tiles: Tiles
    positions: np.ndarray
    error_columns: np.ndarray
    error_positions: np.ndarray
    """The float32 cells at `error_positions[k]` are the rounding errors of column `error_columns[k]`."""
    groups: ColumnGroups
    """Of `positions` and `error_positions`."""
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
        tile_count = self.tiles.tile_count
        step = math.ceil(tile_count / math.ceil(self.row_count / target_row_count))
        return [self._slice_tiles(start, start + step) for start in range(0, tile_count, step)]

    def slice_rows(self, start: int, stop: int) -> "RowBlock":
        """Return a view of the tiles that have the rows from `start`, the first row of a tile, to `stop`."""
        return self._slice_tiles(start // self.tiles.tile_row_count, math.ceil(stop / self.tiles.tile_row_count))

    def _slice_tiles(self, start_tile: int, stop_tile: int) -> "RowBlock":
        start, stop = start_tile * self.tiles.tile_row_count, stop_tile * self.tiles.tile_row_count
        held_out = slice(*np.searchsorted(self.held_out_rows, [start, stop]))
        return replace(
            self,
            first_row=self.first_row + start,
            row_count=min(stop, self.row_count) - start,
            tiles=self.tiles.slice_tiles(start_tile, stop_tile),
            labels=self.labels[start:stop],
            weights=self.weights[start:stop],
            offsets=self.offsets[start:stop],
            held_out_rows=self.held_out_rows[held_out] - start,
            held_out_weights=self.held_out_weights[held_out],
        )

    def take_rows(self, rows: np.ndarray, weights: np.ndarray) -> "RowBlock":
        """Return a copy of the training rows at `rows`, with new `weights`, as one tile that kernels cannot read."""
        return replace(
            copy_cells([self], [rows], max(len(rows), 1)),
            row_count=len(rows),
            labels=self.labels[rows],
            weights=weights,
            offsets=self.offsets[rows],
            held_out_rows=self.held_out_rows[:0],
            held_out_weights=self.held_out_weights[:0],
        )

    def select_columns(self, columns: np.ndarray) -> "RowBlock":
        """Return a view that has only the distinct `columns`, in their order."""
        error_positions = self.expand_error_positions()[columns]
        error_columns = np.flatnonzero(error_positions >= 0)
        block = replace(self, shifts=self.shifts[columns], units=self.units[columns])
        return block.replace_tiles(self.tiles, self.positions[columns], error_columns, error_positions[error_columns])

    def replace_tiles(
        self, tiles: Tiles, positions: np.ndarray, error_columns: np.ndarray, error_positions: np.ndarray
    ) -> "RowBlock":
        return replace(
            self,
            tiles=tiles,
            positions=positions,
            error_columns=error_columns,
            error_positions=error_positions,
            groups=group_columns(positions, error_columns, error_positions),
        )

    def replace_roles(self, roles: RowRoles) -> "RowBlock":
        """Return a view with other labels, weights and offsets. It keeps those arrays that are equal."""
        padded_count, held_out_rows = self.tiles.row_count, np.flatnonzero(roles.is_held_out)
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
        """Return each column's position of rounding errors, or -1."""
        positions = np.full(len(self.positions), -1)
        positions[self.error_columns] = self.error_positions
        return positions

    def get_cells(self, rows: np.ndarray) -> np.ndarray:
        """Return the stored cells of `rows`, by row and column."""
        return self.tiles.read_rows(self.positions, rows).T

    def get_column(self, column: int) -> np.ndarray:
        """Return the stored cells of the padded rows."""
        return self.tiles.read_column(self.positions[column])

    def spread_coefficients(self, points: np.ndarray) -> np.ndarray:
        """Return each row of `points` as a coefficient for each entry of `groups.columns`. The last is 0."""
        coefficients = np.zeros_like(points, np.float64)
        coefficients[:, :-1] = points[:, :-1] * self.units
        return coefficients.take(self.groups.columns, 1)

    def collect_products(self, sums: np.ndarray) -> np.ndarray:
        """Return each column's raw total of `sums`, which are laid out as by `spread_coefficients`."""
        return np.asarray(np.bincount(self.groups.columns, sums[: len(self.groups.columns)])[:-1] * self.units)

    def gather_panel(
        self, rows: np.ndarray, factors: np.ndarray, basis_map: tuple[np.ndarray, np.ndarray], has_errors: bool = True
    ) -> np.ndarray:
        """Return the increasing `rows` in a basis, with a final 1, times `factors`, as a float64 matrix's columns."""
        tiles, panel = self.tiles.descriptor, np.empty((len(self.positions) + 1, len(factors)))
        call_kernel("gather_rows", tiles, self.positions, rows, factors, *basis_map, panel)
        panel[-1] = factors
        if has_errors and len(columns := self.error_columns):
            errors, error_map = np.empty((len(columns), len(rows))), (basis_map[0][columns], np.zeros(len(columns)))
            call_kernel("gather_rows", tiles, self.error_positions, rows, factors, *error_map, errors)
            panel[columns] += errors
        return panel

    def compute_moments(self) -> ColumnMoments:
        """Take a pass over the tiles."""
        statistics = np.zeros((len(self.positions), len(Statistic)))
        statistics[:, [Statistic.MINIMUM, Statistic.MAXIMUM]] = np.inf, -np.inf
        tiles = self.tiles.descriptor, self.positions, self.expand_error_positions()
        call_kernel("summarize_columns", *tiles, self.weights, self.weights * self.labels, statistics)
        statistics *= self.units[:, None]
        statistics[:, Statistic.SQUARE_TOTAL] *= self.units
        statistics[:, [Statistic.SHIFT, Statistic.MINIMUM, Statistic.MAXIMUM]] += self.shifts[:, None]
        return _convert_to_moments(self, statistics)

    def restore_column(self, column: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the raw values of the padded rows, and the resolution with which their rounding errors are stored."""
        values = self.get_column(column).astype(np.float64)
        resolutions = np.zeros_like(values)
        for position in self.error_positions[self.error_columns == column]:
            errors = self.tiles.read_column(position)
            values += errors
            resolutions += np.spacing(np.abs(errors)) * (errors != 0)
        return self.shifts[column] + self.units[column] * values, self.units[column] * resolutions

    def compute_basis_map(self, centers: np.ndarray, scales: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return (multipliers, addends) such that `(raw - centers) / scales = multipliers * stored + addends`."""
        return self.units / scales, (self.shifts - centers) / scales


def copy_cells(blocks: Sequence[RowBlock], rows: Sequence[np.ndarray], tile_row_count: int) -> RowBlock:
    """Return `blocks[0]` with new tiles that have the `rows` of each of `blocks`. The caller replaces the row arrays.

    `blocks` are slices of one block.
    """
    first = blocks[0]
    positions = np.append(first.positions, first.error_positions)
    tiles, positions = copy_rows([block.tiles for block in blocks], positions, rows, tile_row_count)
    column_count = len(first.positions)
    return first.replace_tiles(tiles, positions[:column_count], first.error_columns, positions[column_count:])


class RowBlockBuilder:
    """Fills a non-empty block with a few columns at a time. Different threads may store different columns."""

    def __init__(
        self, first_row: int, feature_count: int, roles: RowRoles, memory: TileMemory, budget: SlotBudget | None = None
    ) -> None:
        row_count, empty = len(roles.labels), np.zeros(0, np.int64)
        self._memory, self._panels = memory, plan_panels(row_count, feature_count)
        expected_slot_count, max_slot_count = budget or SlotBudget(feature_count)
        if max_slot_count is None:
            max_slot_count = 2 * feature_count  # Float32 cells and their rounding errors.
        else:
            max_slot_count -= max_slot_count % self._panels.slot_count
        self._mapping = memory.open_mapping(*map(self._panels.count_bytes, (expected_slot_count, max_slot_count)))
        self._block = RowBlock(
            first_row=first_row,
            row_count=row_count,
            tiles=self._panels.create_tiles(np.zeros(0, np.uint8)),
            positions=empty,
            error_columns=empty,
            error_positions=empty,
            groups=ColumnGroups(empty, empty),
            shifts=empty,
            units=empty,
            labels=empty,
            weights=empty,
            offsets=empty,
            held_out_rows=empty,
            held_out_weights=empty,
        ).replace_roles(roles)
        weights = self._block.weights
        training_rows = np.flatnonzero(weights)
        self._sample_rows = training_rows[:: len(training_rows) // _SHIFT_SAMPLE_SIZE + 1].copy()
        self._click_rows = np.flatnonzero(roles.labels)
        self._click_weights = weights[self._click_rows] * self._block.labels[self._click_rows]
        self._statistics = np.zeros((feature_count, len(Statistic)))
        self._positions = np.full((feature_count, 2), -1)
        fields = {
            TileField.ADDRESS: self._mapping.address,
            TileField.TILE_COUNT: self._panels.tile_count,
            TileField.TILE_ROW_COUNT: self._panels.tile_row_count,
            TileField.STRIDE: self._panels.stride,
            BuilderField.PANEL_BYTES: self._panels.panel_byte_count,
            BuilderField.FIRST_ROW: first_row,
            BuilderField.ROW_COUNT: row_count,
            BuilderField.WEIGHTS_ADDRESS: weights.ctypes.data,
            BuilderField.HAS_EQUAL_WEIGHTS: weights[:row_count].min() == weights.max() > 0,
            BuilderField.SAMPLE_COUNT: len(self._sample_rows),
            BuilderField.SAMPLE_ROWS_ADDRESS: self._sample_rows.ctypes.data,
            BuilderField.CLICK_COUNT: len(self._click_rows),
            BuilderField.CLICK_ROWS_ADDRESS: self._click_rows.ctypes.data,
            BuilderField.CLICK_WEIGHTS_ADDRESS: self._click_weights.ctypes.data,
            BuilderField.STATISTICS_ADDRESS: self._statistics.ctypes.data,
            BuilderField.POSITIONS_ADDRESS: self._positions.ctypes.data,
            BuilderField.MAX_SLOT_COUNT: max_slot_count,
        }
        self.descriptor = np.zeros(len(TileField) + len(BuilderField), np.int64)
        """The argument of the kernel function `store_column`. It is valid as long as the builder is referenced."""
        self.descriptor[list(fields)] = list(fields.values())

    def store_columns(self, columns: Sequence[int], arrays: Sequence[np.ndarray]) -> None:
        """Store contiguous `arrays` of any `ValueType`, or raise `InvalidValueError` or `TilesFullError`."""
        row_count, sources = self._block.row_count, []
        for column, values in zip(columns, arrays, strict=True):
            if values.shape != (row_count,) or values.dtype not in _VALUE_TYPES or not values.flags.c_contiguous:
                raise ValueError(
                    f"column {column} has shape {values.shape} and type {values.dtype}, expected {row_count} "
                    "contiguous numbers"
                )
            sources.append((values.ctypes.data, _VALUE_TYPES[values.dtype], column))
        is_stored = np.zeros(len(sources), np.uint8)
        call_kernel("store_columns", self.descriptor, np.array(sources, np.int64).reshape(-1, 3), is_stored)
        if self.descriptor[BuilderField.SLOT_COUNT] > (max_count := self.descriptor[BuilderField.MAX_SLOT_COUNT]):
            raise TilesFullError(f"the columns need more than {max_count} slots")
        if not is_stored.all():
            raise InvalidValueError(f"a value in columns {columns} is not finite or exceeds {MAX_MAGNITUDE}")

    def finish_block(self) -> RowBlock:
        """Return the complete block. Call it once, after every column is stored."""
        positions, error_positions = self._positions.T.copy()
        assert (positions >= 0).all(), f"columns {np.flatnonzero(positions < 0)} were not stored"
        byte_count = self._panels.count_bytes(int(self.descriptor[BuilderField.SLOT_COUNT]))
        tiles = self._panels.create_tiles(self._memory.close_mapping(self._mapping, byte_count))
        shifts, units = self._statistics.T[[Statistic.SHIFT, Statistic.UNIT]]
        error_columns = np.flatnonzero(error_positions >= 0)
        block = replace(self._block, shifts=shifts, units=units)
        return block.replace_tiles(tiles, positions, error_columns, error_positions[error_columns])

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
    content_hash = np.zeros(1, np.uint64)
    call_kernel("hash_values", np.ascontiguousarray(values, np.float64), first_row, content_hash)
    return np.uint64(content_hash[0])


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
